# `munmap` undid an mtime that was set after the last store

**How it showed.** Found by a tester of real programs: a store through a shared mapping, `futimens` and `munmap` left the present as the mtime.

**Cause.** A write-back is dated like a write, and the kernel sent it after the setattr. By reading, it removed a capability that had been set meanwhile too.

**Fix.** Both changes first have the file's stores written back, if it has filled pages and a descriptor that can store (`follow_stores` in `filesystem/src/requests/write_backs.rs`).
The daemon does that with `sync_file_range`. An `fsync` needs the inode's lock, which the caller has, and a drop could lose a direct read into those pages.
To let write-backs leave a set mtime alone would miss a later store to a page that is dirty already.

**Test.** `mapped_pages::an_mtime_that_is_set_after_a_store_outlasts_munmap_but_not_a_later_store`.

**Cost.** Those calls wait for the write-backs. Like `syncfs`, they drop the pages instead beside a write lease or on a mount that is covered.

**What is left.** Stores are still dated at their write-back, so such a file can look newer than one that was written after its last store. POSIX allows that.
The kernel sends no request at a store. The only earlier time that the mount knows is the page's fill, which may be hours before, and would hide the change from `make`.
`fuse_page_mkwrite` does try to date the file, but FUSE marks its inodes `S_NOCMTIME` (6.12: `fs/fuse/inode.c:499`). Only `FUSE_WRITEBACK_CACHE` takes that off. Then the kernel ignores every size and time from the daemon (`inode.c:306`), and so all other mounts' changes.

**Tried,** with a program in the daemon's place: to watch for the dirty page with `cachestat`. Each of 200 stores came between two writes to a local file.

| It looks | First seen dirty: later than the next write | Last seen clean: earlier than the write before |
|---|---|---|
| Each millisecond | 199 | 73 |
| Without a pause | 34 | 9 |

So a look only shortens the error, and needs the file open, which breaks leases. An earlier date is also unsafe: another mount may have built something from the old bytes since, and `make` would never build it again.

`doubts::a_mapped_file_is_no_newer_than_a_local_one_that_was_written_after_its_last_store` is expected to fail.
