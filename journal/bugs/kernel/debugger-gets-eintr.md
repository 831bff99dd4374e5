# A traced program got `EINTR` from a call that had taken effect

Found by a tester of the clients.

**How it showed.** A call waited for paused servers, and its tracer swallowed a `SIGINT`, as a debugger does at Ctrl-C. The program made the call again: a log had its line twice, and `mkdir` found its own directory.

**Cause.** The mount lets a dying caller go, whatever has become of its change. It took every pending signal for fatal that is so by default.

**Fix.** For a traced thread only `SIGKILL` is.

**Test.** `a_traced_thread_is_dying_only_of_sigkill` in `mount/src/task.rs`.

**Cost.** Under `strace` or a debugger, only `SIGKILL` ends a call that waits for anything but a lock.
