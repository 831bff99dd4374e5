# `deputy down` succeeded over lost work

**How it showed.** Found while testing the operator's tools. With the store away, a mount gave up after its own 30 s. `down --timeout 60s` printed nothing, exited with 0, and left a bare directory on which `sync -f` succeeds.

**Cause.** It spoke only of mounts that it had killed, and never failed for them. Its tests had nothing to lose.

**Fix.** Once all is stopped, it reads the records that the next mount would read. If a mount that it has stopped had work or locks at stake, it names that and exits with 1.
At first an earlier crash or loss counted too. Those have been loud already, and every script that kills mounts would have failed in cleaning up.
A tester of the promises then showed that this went too far: a running mount with an unaccepted loss was stopped with status 0, against the help's words. Its mount point became bare, so its syncs began to succeed. Now only a mount that was dead already is passed over, and the comparison of times is gone.

**Test.** `lifecycle::down_stops_everything_and_fails…`

**Cost.** A script that stops mounts which can't save, or under a lock, must expect that status. Those in `scripts/` do.
