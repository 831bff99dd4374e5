# `syncfs` broke a write lease, and waited 45 s for it

Found by its author while testing [another lease](failed-write-spoils-a-mapped-page.md#that-open-broke-the-readers-own-lease).

**How it showed.** A program had a write lease (`F_SETLEASE`) on a file that it had open with `O_RDWR`. Anybody's `sync -f` sent it `SIGIO`, and took 45 s if it ignored that.

**Cause.** To [wait for mapped pages](syncfs-skips-mapped-pages.md), the mount opens each such file. Neither judge takes leases.

**Fix.** Since Linux 6.18 it first looks for leases among the descriptors of the thread that opened the file. If there is one, it drops the file's pages instead, which writes them back too.
It does the same if its `open` would have to wait. `/proc/locks` would miss none, but took 30 ms on a busy machine, and stops all locking meanwhile.

**Test.** `mapped_pages::syncfs_keeps_a_write_lease_and_saves_the_holders_stores`.

**A bug that the fix brought,** found in testing. It read a process's descriptors once for each such thread, so 1,000 threads with 4,000 descriptors held up every `syncfs` for 62 s. Now it reads each process's once, and 2,048 in all.
Test: `mapped_pages::syncfs_is_not_held_up_by_a_program_with_many_threads_and_descriptors`.

**It missed leases** if that thread had ended or passed the descriptor on, if only a mapping was left, or if the mount lacked `CAP_SYS_PTRACE`. So it reads `/proc/locks` after all, and no descriptor (`mount/src/kernel/file_leases.rs`).
Test: `mapped_pages::syncfs_keeps_a_write_lease_whose_opener_has_ended`.

**Cost.** Those 30 ms, for a `syncfs` beside a mapped file that has one descriptor, and for setting such a file's mtime. A leased file loses its cached pages.

**Still open.** The lease is broken, though with no wait, if it is taken after that look, or lies beyond the table's first megabyte. Each page of the table costs a walk from its start, so without that limit one user's locks could hold up all syncs.
