# The keeper can miss a caller of syncfs

**How it showed.** It was read, and not seen. Before Linux 6.18 the keeper fails each caller of `syncfs` by itself. It took a thread that was still running after four slices of time to be no caller.
But interrupts, or a virtual machine's host, can use up those slices just before the thread goes to sleep in the call. It could then get success after a loss.

**Fix.** The keeper attaches to such a thread too, before the flush ends. The thread stops before it next runs its own code, and if it is then leaving a `syncfs` of this mount, that fails.
By default such a mount now also has [nothing unsaved](../kernel/syncfs-succeeds-after-a-kill.md) but stores through mappings.

**Test.** `tracer::tests::a_caller_that_is_never_seen_asleep_is_failed_too`, which failed without the fix.

**Cost.** While flushes fail, a busy thread with a file open on the mount is stopped for a moment at each. As after `SIGSTOP`, an `epoll_wait` that it was just entering gives `EINTR`.

A caller whose descriptor another thread had closed in mid-call was taken for a stranger. If it sleeps in the call, it is now failed, whichever file system it syncs: `a_caller_whose_descriptor_is_closed_in_mid_call_is_found`.

A running caller that is being debugged can't be attached to, since a thread has one tracer. If it was the only one, the flush even succeeded. Now the flush fails, so it gets the kernel's one report:
`the_write_fails_for_the_sake_of_such_a_caller`. If that thread was no caller after all, the report stays, and one `syncfs` fails needlessly after the loss is accepted.

Such a thread was given up on after four slices, like any other. Now a timer from `perf_event_open` samples it outside the kernel (`keeper/sampler.rs`), and the keeper waits until it sleeps or has run its own code. Either decides it, so a busy program
under a debugger no longer fails a flush needlessly. Tests: `a_debugged_thread_that_runs_its_own_code_…` and `one_that_stays_in_the_kernel_…`.
It costs a flush that fails a millisecond or so of that thread's time, and 250 ms if the thread stays in the kernel.

**What is left.** Each of these gets only the kernel's one report, which another caller at the same moment can take. Their tests are expected to fail.

- *The debugged one* (`so_is_one_that_is_being_debugged`). To kill it would kill any busy program under a debugger that has a file open there, and to wait until it sleeps would hold up `sync` for as long as that is busy.
  A true caller is at most microseconds from its sleep, so it is missed only if 250 ms of its time go to interrupts or to the host. Without a limit, a thread that never leaves the kernel would hang `sync`.
  Four slices still suffice where samples are refused, or if the debugger attaches between the search and the keeper's own try, as in the test.
- *A descriptor that is reused in mid-call* (`a_caller_whose_descriptor_is_reused_in_mid_call_is_found`). `syncfs` keeps its file only on its own stack, and `/proc` shows the number, so such a caller looks just like one that syncs the other file system.
  To fail all of those would fail other file systems' callers for as long as a dead mount stands. Its program can't know either which of the two it has synced, since it changed the descriptor while the call was under way.
