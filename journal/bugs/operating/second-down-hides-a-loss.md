# `deputy down`, interrupted and run again, succeeded over lost work

**How it showed.** Found by a tester of the operator's tools. The store was away, the first `down` got Ctrl-C, and the mount gave up. The second printed nothing, exited with 0, and bared the mount point.

**Cause.** It examined only mounts that were alive when it began, since [earlier losses have been loud](down-is-silent-over-a-loss.md). This one never was.

**Fix.** Before it tells a mount to stop, it leaves a file for that in `run/`. It examines every mount that has one, and removes those and the pid files only with its verdict.
Counting every dead mount would fail each script that kills mounts and then cleans up.

**Test.** `lifecycle::a_down_that_follows_an_interrupted_one_tells_of_the_loss`

**Cost.** None.
