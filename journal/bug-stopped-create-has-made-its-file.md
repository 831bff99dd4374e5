# A create fails with `ENOTCONN` at `SIGTERM`, though it has made its file

**Found by** a tester of the promises, in a record of calls under faults.

**How it showed.** On a synchronous mount, `open` with `O_CREAT | O_EXCL` waited for paused servers. The mount got `SIGTERM`, and the servers resumed. The call failed, the daemon exited with 0, and the file was there: 10 of 10. `mkdir`, `unlink` and appends succeeded, as they should.

**Cause.** A trace of the requests shows that the create is answered. The same `open` then sends a `GETATTR`, for the kernel's check of permission. The mount refuses new calls by then, and ends 3 ms later.

**Fix.** A create that succeeds while the mount leaves keeps it for up to 2 s, in which that file's attributes are still given (`filesystem/src/requests/last_creates.rs`). Removing the file again would be wrong once another mount has seen it.

**Cost.** Such a mount ends 0.25 s later, or 2 s if the caller has been killed.

**Test.** `an_exclusive_create_that_its_stopping_mount_saves…`

**What is left,** by reading. No request says that a system call has returned. So it still fails if its thread gets no processor for those 2 s, or if the signal comes between its two requests.

A tester of the fix counted 6 such creates with paused servers, all on delegating mounts, and 6 that raced with the signal. Before it there were 37 of each.
