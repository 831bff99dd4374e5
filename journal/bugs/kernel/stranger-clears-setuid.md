# S5: anybody clears a setuid bit

**How it showed.** `chown(path, -1, -1)` by any user took the setuid bit off root's program.

**Cause.** That call arrives as a change of nothing. So does the kernel's notice that a file with privileges is about to be written, and the mount obeyed both.

**Fix.** An empty change drops privileges only for the owner, or with `CAP_FOWNER`. For others it leaves the mode, since a write drops them by itself.
It fails with `EPERM`, as on ext4, unless the file is open for writing on the mount: then it may be the notice, and failing would fail the write.

**Test.** `permissions::a_chown_that_changes_no_owner_takes_privileges_away_only_for_the_owner`. **Cost.** None.
