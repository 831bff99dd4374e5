# Four ways past held pages

A tester of the mounts found these. In each, a direct read had landed in a mapping's [dropped pages](../../decisions/kernel/held-pages.md), and a sync succeeded without it.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `munmap`, `fsync` of the directory, and a crash lost it | The last release was still saving it, and the file no longer counted as mapped | That sync always looks at held pages | `dropped_pages::fsync_of_a_directory_saves…` |
| A header in the same page was stored and synced 16 times during the read | That ended the hold | It ends after 64 new pages at that offset have been written back, however often each was | `dropped_pages::a_read_into_a_dropped_page_outlasts…` |
| `copy_file_range` copied zeros | It did not look | It does, as a `read` | `late_reads::copy_file_range_copies…` |
| With a limit of 16,384 descriptors or fewer, old holds kept all new ones out | Room was made only after a hold was taken, and for 4,096 | Room is made at seven eighths of the holds' share | `late_reads::old_holds_make_room…` |

**Cost.** A fill may look at 64 older pages, and not 16. With a limit of 1,024 descriptors, a read that needs more holds than there are now loses 32 pages in a tester's case, where it lost one.

**Still open.** After a `munmap` that releases nothing, other mounts lack the read until a sync or `close`. The kernel sends no request then, and to look at every change would compare up to 32 MiB each time.
