# Another thread's exit left unwritten bytes in a mapping

**Problem.** In a claim, a cached write fills its page before it is sent. If its thread is killed while the request is still in the kernel's queue, the daemon never hears of it. So [a `close` by a dying process](../../decisions/jobs/doubts-in-a-claim.md#killed-calls) drops the file's pages.
But dying meant that a fatal signal was pending. When one thread calls `exit`, the others are killed and no signal is left to be seen. A mapping in another process then showed bytes that the file never had, for good.

**How it was found.** By reading. The test of the killed write had never reached its case: it opened the file after the writer's first write, and that getattr made the kernel ask for `security.capability` before it touched the page.
Now it asserts that the page has the bytes before it kills the writer. With an `exit` in place of the kill it failed on Linux 6.12. Linux 7.3 unmaps such a page by itself.

**Fix.** Any `close` by a thread that is exiting drops the pages, if its descriptor writes through the page cache (`claimed/doubts.rs`). One read of `/proc` tells both, as before.

**Cost.** A process that leaves such a descriptor to its exit waits about a millisecond, and the file's pages are filled again. Nothing in `/proc` tells an `exit` that has killed threads from one that has not.

**What is left:** another thread's `exec` kills a writer too. Its pages are then dropped only when a process exits with that descriptor, and so not if it has `O_CLOEXEC`. `a_write_in_a_claim_that_another_threads_exec_ends…` is expected to fail on old kernels.
To drop them at any `close` during an `exec` would cost each program that a build tool starts a millisecond, and the pages of every file that the tool has open for writing. That was not built.

**Test.** `a_write_in_a_claim_that_another_threads_exit_ends…`, which also runs on Linux 6.12.
