# A create failed with `ENOTCONN` at `SIGTERM`, though it had made its file

**Found by** a tester of the promises, in a record of calls under faults.

**How it showed.** On a synchronous mount, `open` with `O_CREAT | O_EXCL` waited for paused servers. The mount got `SIGTERM`, and the servers resumed. The call failed, the daemon exited with 0, and the file was there: 10 of 10. `mkdir`, `unlink` and appends succeeded, as they should.

**Cause.** A trace of the requests shows that the create is answered. The same `open` then sends a `GETATTR`, for the kernel's check of permission. The mount refuses new calls by then, and ends 3 ms later.

**The first fix** kept a leaving mount for up to 2 s after each create that succeeded meanwhile, and let that file's `GETATTR` through. A tester then counted 6 such failures with paused servers, all on delegating mounts, and 6 that raced with the signal. Before it there were 37 of each.
It missed every create that was answered before the signal. By reading, that explains both: a delegating mount answers the create by itself, and the `GETATTR` waits for the servers until the signal ends it.

**Fix.** The mount follows every create from its first request to the answer to its second, or to the file's release (`mount/src/shell/creates.rs`). If the `GETATTR` would get `ENOTCONN`, it gets an answer that the kernel has been made to discard. That needs no server, and the check passes, since a file's maker needs no permission to open it.
The mount stays for such calls after it has saved and said goodbye, so the wait takes no time from the save, and holds up no other mount.

| Considered | Why not |
|---|---|
| Remove the file again | Another mount may have seen it |
| Answer with the create's attributes | They may be old by then, and a smaller size has the kernel drop pages |

**Cost.** A lock of a small table for each create, getattr and release. A thread that is held up in that spot keeps its mount for up to `--save-timeout`.

**Tests.** `an_exclusive_create_that_its_stopping_mount_saves…`, and `an_exclusive_create_does_not_fail_if…`, in which fanotify holds the call between its requests.

**What is left.** A daemon that is killed, or has waited out its timeout, leaves the outcome of any call unknown.
