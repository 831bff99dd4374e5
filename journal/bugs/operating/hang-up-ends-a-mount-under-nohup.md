# A hang-up ended a mount under `nohup`

**How it showed.** Found by a tester of the clients. The mount left with status 0, and later syncs succeeded on the bare directory.

**Cause.** It took `SIGHUP` whether or not that was ignored.

**Fix.** An ignored `SIGHUP` stays so.

**Test.** `lifecycle::a_mount_under_nohup_goes_on_ignoring_a_hang_up`

**Cost.** None.
