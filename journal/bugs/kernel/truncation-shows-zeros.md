# `sendfile` and cached reads gave zeros beside their own mount's truncation

**How it showed.** Found by a tester of another fix, with no fault: one program rewrote a file (`O_TRUNC`, `write`), and about one `sendfile` in a hundred on that mount copied zeros. On a mount that reads through the page cache, so did `read`.

**Cause.** A truncation takes effect in the client core at once, and in the kernel only when its answer is filed. A page that was filled in between got a short read. The kernel puts zeros into the rest, and would lower its size, but not while a truncation is under way (`fuse_read_update_size`).
Fills waited for the kernel's size only after *another* mount's change.

**Fix** (`read_for_pages` in `filesystem/src/requests/mapped.rs`). A short read waits until that answer is filed, and is then made again. The truncation takes no page's lock before then.

The same load showed four more faults, which are mended with it:

- A fill that needed a new size kept its bytes while the kernel discarded every size for a truncation. That was waiting for a purge, and the purge for the fill, which failed after a second. It now waits without bytes, so the purge overtakes it.
- A page was refused for any thread that waited to cut it. One that will discard it whole harms only stores, so where nothing can store the page is filled.
- If the mount wrote between a short read and its look at the size, the kernel was given the new size with the old bytes. Such a read is now made again.
- By reading, a size that a fill had asked to have raised could be raised after a later truncation. That is now checked just before.

**What ext4 does.** Three readers beside one writer, on four busy cores of Linux 7.3. Each cell has the copies with zeros, of all.

| The writer | ext4 | Before | After |
|---|---|---|---|
| Rewrites with `O_TRUNC`; `sendfile` | 0 of 214,193 | 118 of 2,146 | 0 of 17,852 |
| The same; `read` through the cache | 0 of 5,088,989 | 48 of 12,360 | 0 of 16,501 |
| Cuts to the middle of a page; `sendfile` | 44 of 228,895 | 133 of 60,052 | 7 of 58,778 |
| The same; `read` through the cache | 26 of 475,621 | 48 of 6,618 | 0 of 12,790 |

The last two rows are the kernel's own race: it zeroes the end of the last page in place (`truncate_inode_partial_folio`), under a reader that has looked at the size already.

**Tests.** `doubts::sendfile_copies_no_zeros_from_a_file_that_its_own_mount_is_truncating`, and the simulator's `a_page_is_filled_though_a_truncation_waits_to_discard_it…` and `a_short_fill_is_made_again…`.

**Cost.** A fault or `sendfile` at or beyond the new end waits for as long as the truncation does.

**What is left.** The page in whose middle a truncation ends is still refused, if another mount makes the file longer before the kernel has zeroed that page. Filling it would show zeros.
`a_page_is_filled_though_a_truncation_waits_to_zero_its_end…` is expected to fail.

## Beside another mount's truncation

While both of two mounts emptied the file and appended to it, 56 of 491,410 cached reads on one of them still had zeros. Its append had overlapped the other's truncation, and the kernel [brought that append's end back](../../decisions/kernel/what-the-kernel-never-asks.md#the-kernel-acts-after-the-answer) over pages that were rightly short.

**Fix.** Those pages are dropped once more just before such an append is answered, and a short fill waits until the answer is filed. Then none of 264,447 had. The drop is repeated while short fills come, at most 16 times.
The simulator's `no_short_page_is_filled_before_a_write_has_brought_its_end_back` tests the wait. The drop has only that load to show for it.

**Still open** without `CAP_SYS_PTRACE`, where at least 2 of 636,007 reads had a fresh page zeroed from the kernel's former size on. With it, none had.
By reading, such a mount can't see where a thread sleeps, and so takes a truncation that waits to zero a page for finished. It has no test.
