# A mapped page at the old end lost stores, and zeroed another mount's bytes (half open)

**How it showed.** Found while testing the clients, with no fault. Mount a maps a file of 100 bytes, and b appends 900 and syncs. A store by a to byte 500 was dropped, though every sync succeeded.
On Linux 7.3, a store to byte 0 and then `fchmod`, `ftruncate`, `fallocate` or a far `pwrite` saved zeros over all 900.

**Cause.** A fault reads the page with no getattr before it, so the page had 1,000 bytes while the kernel's size was 100. The kernel cuts a write-back at its size, and zeroes the page from there when a call raises that.
The simulator's kernel has neither rule, and the checker always looks at the size first.

**Fix.** If the file may be mapped for writing, and such a page is read while the kernel has the wrong size, write-backs leave out the zeros past the end (`filesystem/src/requests/last_page.rs`).
That lasts until those bytes are read again or written. So the other mount's bytes stand.

**Tests.** `mapped_pages::a_store_below_the_old_end_leaves…` and `a_store_beside_a_writer…`.

**Cost.** One more call for such a read, and a question to the kernel if the file has grown.

**Still open.** The store into the new part is lost, since no request ever carries it: `a_store_into_what_another_mount_has_appended…` is expected to fail. Once a call has raised the kernel's size, only a store of zeros is.
And since the kernel has zeroed that part of the page, a mapping can show zeros there until the next getattr. A fuzzer met that in one file of 273, as it does at 3cdf2df.

## Attempts that failed

**Holding the read until a `stat` of the mount's own had brought the size** saved that store too, and was undone. Testing found one new bug after another in it:

- The reader of that very page counted as starved, for half a second each time. Now only a runnable one does.
- No [fence](append-by-flag-overwrites.md#flags-that-cant-be-read) followed the size, so a write through io_uring was refused.
- The kernel takes no size during a write that extends the file, and that was waiting for the page. A log that two mounts appended to stalled for 10 to 20 s, with `EIO` and `SIGBUS`: `sizes::a_log_that_two_mounts_append_to…`.
- Worst, the kernel cuts its pages to the size only when it gets the page's lock, and a write can get that first. One plain `pwrite` in four after another mount's cut was saved as zeros: `sizes::a_write_after_another_mounts_cut…`.

**Starting a round just after the read** zeroed such writes too, in 26 tries of 600. So can [a round that some program's `stat` starts](cut-zeroes-a-later-write.md).

**Leaving out every byte past the end** lost stores into room that the mount had just allocated: `sizes::a_store_into_room_that_is_allocated…`.
