# A direct read into a shared mapping is lost (half open)

**How it showed.** Found by a tester of the clients, with no fault. A program read a file with `O_DIRECT` into a mapping of another, and synced. Up to 111 pages of 4,096 were lost if a second process wrote to another page and called `fstat`,
and up to 1,512 if another mount called `chmod`. Every call succeeded. Any descriptor that bypasses the page cache will do as the source.

**Cause.** Such a read takes hold of its pages, and fills them later. A drop removes a page even then, so the bytes land in one that is never written back. Neither judge has such reads.

**The mount's own writes: mended.** All of a file's pages were dropped at the first getattr after any write. Where the file may be mapped that is needless, since [its shield](bug-mapped-page-undoes-a-write.md) has the write's own pages dropped.
That is not enough, since the kernel drops them all by itself when it takes a new mtime. So it is made to discard replies whose only news is this mount's own mtime (`kernel-cache/src/reply.rs`). A `stat` still shows that.

**Test.** `mapped_pages::a_direct_read_into_a_mapping_outlasts_its_mounts_write_to_another_page`.

**A bug that the fix brought,** found while another was traced. A reply that showed the size of an append was discarded too, so a program that mapped what `fstat` had just shown could get `SIGBUS` or zeros.
Now none is after a write that makes the file longer, which therefore still drops all pages. Test: `a_getattr_that_shows_the_size_of_this_mounts_append_is_not_discarded`.

**Cost.** Once a file that is open with `O_RDWR` has been written, each getattr and lookup of it takes one more notification, and the kernel asks again for its ACL. It keeps its pages, though.

**Still open,** with `so_it_does_another_mounts_chmod` expected to fail: any change by another mount, the end of a lease, a truncation, and a write to those very pages. Buffers that are registered with io_uring should fare the same; that was not run.
By reading, so does a `syncfs` that [drops a file's pages](bug-syncfs-breaks-a-lease.md) because it has a lease, or the mount is covered.

**Attempts that failed.** The first two were built into the mount, and run on Linux 7.3 against the tester's case: ten trials beside another mount's `chmod`s. As it is, each trial lost 17 to 1,083 pages of 4,096.

| Attempt | What came of it |
|---|---|
| Purge no file that may be mapped for writing | No page was lost, and the test passed. But mappings and `sendfile` then gave old bytes after another mount's write, and three tests of `copies::` failed |
| Have each drop wait, for up to 0.4 s, until the file's opener sleeps outside a read | Nine trials still lost 39 to 1,251 pages, and the test failed as before. Nothing keeps a next read from beginning, and a slow one outlasts any wait that a recall allows |
| Find the held pages: `MADV_PAGEOUT` on the mapping, then `POSIX_FADV_DONTNEED`, then `mincore`. Tried by a program on its own mapping, with a pipe as the holder | Of 64 pages only the held one stayed, and one that was locked with `mlock`, 5 times in 5. So held pages can be found, but not told from locked ones. The mount would have to do this in each process that maps the file, and could then only keep a page that goes stale, or declare a loss that may be none |

These were thought through, and not built:

- Keeping the pages through a `chmod`. They must go before the last right does, since the mount hears of no write after that. It would take a right on the contents alone, and the other cases would stay.
- Skipping the pages that are held. FUSE has no such drop, and no request tells the mount which they are: the read may be from another file system.
- Putting new bytes into the pages with `FUSE_NOTIFY_STORE`. A mapping would show old ones until then, and the kernel drops the pages anyway when it takes the other mount's size or mtime.

[Passthrough to a hidden node](hidden-node.md) mends it from Linux 6.9 on, but has regressions of its own, and is not merged.

**Mended for most cases, from Linux 6.16 on.** The mount [holds the pages that it has written back](held-pages.md), and saves what lands in them. That entry has the cost and what is left. Tests: `late_reads::`.
