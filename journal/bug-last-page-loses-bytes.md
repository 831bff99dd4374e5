# A mapped page at the old end lost stores, and zeroed another mount's bytes

**How it showed.** Found by a tester of the clients, with no fault. Mount a maps a file of 100 bytes, and b appends 900 and syncs. A store by a to byte 500 was dropped, though every sync succeeded.
On Linux 7.3, a store to byte 0 and then `fchmod`, `ftruncate`, `fallocate` or a far `pwrite` saved zeros over all 900.

**Cause.** A fault reads the page with no getattr before it, so the page had 1,000 bytes while the kernel's size was 100. The kernel cuts a write-back at its size, and zeroes the page from there when a call raises that.
The simulator's kernel has neither rule, and the checker always looks at the size first.

**Fix.** If the file may be mapped for writing, such a read is answered only when the kernel has the true size. The mount brings that with a `stat` of its own (`serve/src/server/last_page.rs`).

**A bug that the fix brought.** `sizes::threads_that_read…` all but stopped. Before a size is raised [the file's readers must pass](bug-read-gets-a-zero-at-the-end.md), and the one that waited for this very page counted as starved, for half a second each time. Now only a runnable one does.

**A bug that the fix brought.** No [fence](bug-append-by-flag-overwrites.md#flags-that-cant-be-read) followed that size. So a write through io_uring at the old end was refused, and that made the page's stores a loud loss.
Found by the two tests of a store after a lookup, of which the real one failed 12 runs in 24. The read now passes a fence too, unless the inode's lock is taken. That costs it about ten more requests.

**A bug that the fix brought.** Found by a tester of the fixes. On one mount, following a file that grew through an `O_RDWR` descriptor stalled for 5 to 10 s, and could give `SIGBUS`. The read waited for the size of a write that was waiting for its page.
Now it waits only after another mount's change: `a_read_waits_for_another_mounts_size_and_not_for_its_own`.

**That was not enough.** Another tester had two mounts append to a log beside an idle `O_RDWR` descriptor, and every run stalled for 10 to 20 s, with `EIO` and `SIGBUS`. Seed 887 gave the `EIO` too. To give up sooner still left stalls of a second.
Now no read waits beside a descriptor that has been written through, and none fails. Write-backs leave out the zeros past the end until a round has had the page read again, so the other mount's work stands.
At first they left out every byte there. A tester found that this lost stores into room that the mount itself had just allocated: `a_store_into_room_that_is_allocated_after…`.
Tests: `sizes::a_log_that_two_mounts_append_to…` and `mapped_pages::a_store_beside_a_writer…`.

**Still open.** In that case a store into the new part of the page is lost as before until the kernel has the size, and a store of zeros until that round has ended: `a_store_past_the_old_end_is_saved_beside…` is expected to fail. A fuzzer that never asks for the size met that in one file of 249.

**Tests.** `mapped_pages::a_store_into_what_another_mount_has_appended…`, and the one after it.

**Cost.** A few requests for the first such read after another mount's change.
