# A test's store waited for the mount that it had stopped

**Found by** a run of `make test` on a busy machine. `stores_that_are_refused_after_an_eviction_are_a_loss` never ended on Linux 6.12. Its thread was in `fuse_wait_on_page_writeback`, below `do_wp_page`.

**Cause, by reading.** The test stores to a clean page while its mount is stopped, and only then lets the mount go on. The store's fault makes the page dirty. If the kernel writes the page back before the instruction is tried again, that faults once more, and waits for the mount's answer.
The stacks of the hung guest showed the mount stopped. Three plain runs in a guest passed. Four with a very eager flusher were too slow to show anything.

**Fix.** Another thread lets the mount go on as soon as the store is made, or is seen waiting. In the second case nothing was set up, so the test begins again with a new cluster. The store must still return, and the assertions are the same.
