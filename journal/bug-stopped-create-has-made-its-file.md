# A create fails with `ENOTCONN` at `SIGTERM`, though it has made its file (open)

**Found by** a tester of the promises, in a record of calls under faults.

**How it showed.** On a synchronous mount, `open` with `O_CREAT | O_EXCL` waited for paused servers. The mount got `SIGTERM`, and the servers resumed. The call failed, the daemon exited with 0, and the file was there: 10 of 10. `mkdir`, `unlink` and appends succeeded, as they should.

**Cause.** A trace of the requests shows that the create is answered. The same `open` then sends a `GETATTR`, for the kernel's check of permission. The mount refuses new calls by then, and ends 3 ms later.

**No fix was built.** The mount would have to stay, and answer, until that system call has returned, which no request says. A guess by time would leave the bug to starved callers. Removing the file again would be wrong once another mount has seen it.

**Test.** `an_exclusive_create_that_its_stopping_mount_saves…` is expected to fail.
