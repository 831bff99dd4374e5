# A direct read into a shared mapping is lost (half open)

**How it showed.** Found by a tester of the clients, with no fault. A program read a file with `O_DIRECT` into a mapping of another, and synced. Up to 111 pages of 4,096 were lost if a second process wrote to another page and called `fstat`,
and up to 1,512 if another mount called `chmod`. Every call succeeded. Any descriptor that bypasses the page cache will do as the source.

**Cause.** Such a read takes hold of its pages, and fills them later. A drop removes a page even then, so the bytes land in one that is never written back. Neither judge has such reads.

**The mount's own writes: mended.** All of a file's pages were dropped at the first getattr after any write. Where the file may be mapped that is needless, since [its shield](bug-mapped-page-undoes-a-write.md) has the write's own pages dropped.
That is not enough, since the kernel drops them all by itself when it takes a new mtime. So it is made to discard replies whose only news is this mount's own mtime (`kernel-cache/src/reply.rs`). A `stat` still shows that.

**Test.** `mapped_pages::a_direct_read_into_a_mapping_outlasts_its_mounts_write_to_another_page`.

**Cost.** Once a file that is open with `O_RDWR` has been written, each getattr and lookup of it takes one more notification, and the kernel asks again for its ACL. It keeps its pages, though.

**Still open,** with `so_it_does_another_mounts_chmod` expected to fail: any change by another mount, the end of a lease, a truncation, and a write to those very pages. Buffers that are registered with io_uring should fare the same; that was not run.
These were thought through, and not built:

- Keeping the pages through a `chmod`. They must go before the last right does, since the mount hears of no write after that. It would take a right on the contents alone, and the other cases would stay.
- Skipping the pages that are held. FUSE has no such drop, and nothing tells the mount which they are: the read may be from another file system. `POSIX_FADV_DONTNEED` skips every mapped page, which would then show old bytes.
- Putting new bytes into the pages with `FUSE_NOTIFY_STORE`. A mapping would show old ones until then, and the kernel drops the pages anyway when it takes the other mount's size or mtime.
