# Tests stalled each other's disk

**How it showed.** `unpacking` failed in `make test` on a fresh clone. A server's sync had taken over three seconds, so it handed its lead over and took it back, in the middle of the test.

**Cause.** Every server of every test synced to the machine's one disk, which also had the build to write out. So each test met faults that it had not asked for, and that nobody could repeat.

**Fix.** `make test` runs the tests under `scripts/in-memory`, which gives them a `TMPDIR` on ext4 on a loop device, whose image is in memory. The file system is the same as before, and so are the tests' limits and workloads.
Tests of slow, full and failing disks, and the checker's power cuts, make their own disks or delays, as they did. What is lost is the chance that a test meets a stall by accident.

**Cost:** memory for the files of the tests that are running. **Test:** none.
