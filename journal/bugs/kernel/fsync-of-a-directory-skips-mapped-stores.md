# `fsync` of a directory succeeded without its files' mapped stores

**How it showed.** Found by a tester of the clients. A program stored 1 MiB through a mapping and synced the directory, and then its mount was killed. None of the stores was saved.
On Linux 6.12 even a `munmap` before the sync saved only a tenth, if another mount had looked at the file.

**Cause.** The kernel writes no file's pages back for a directory's `fsync`, and the mount did so only for `syncfs`. Nor did that call wait for the write-backs which [an old kernel's `munmap`](munmap-does-not-wait.md) leaves under way.

**Fix.** It first has the stores sent, and waits for their write-backs (`follow_stores_in` in `filesystem/src/requests/write_backs.rs`).

- It does so for all of the mount's mapped files, since only a listing says for sure which are in the directory. Such a sync already waited for all of the mount's work, and failed for any of its losses.
- It uses `sync_file_range`, which keeps the pages and takes no lock of the file's. The kernel holds the directory's meanwhile.
  An old kernel with 128 reads under way gets an `fsync`, since reads can keep a write-back from the mount.
- A file that has a write lease can't be opened, nor can any on a covered mount. Only a drop writes those back, and that can lose [a direct read](../../decisions/kernel/only-mappings-use-pages.md#reads-into-mappings). So there the directory is listed, and only its own files are dropped. If the listing fails, all are.

**Cost.** None unless a file is open with `O_RDWR` and has been mapped. Then each `fsync` of a directory visits every such file, as `syncfs` does, and may read `/proc/locks`, which can take tens of milliseconds.

**Tests.** `syncfs::stores_are_saved_by_fsync_of_a_directory…` and `mapped_pages::fsync_of_a_directory…`.

## Later

Both were found by a tester of the mounts.

**Beside a truncation, on Linux 6.12,** the sync succeeded and a store was lost, in 7 trials of 8. Such a kernel keeps a file's write-backs while a truncation or an `fsync` has its lock, and `sync_file_range` does not wait for those.
Before 6.16 the mount now passes each mapped file's lock afterwards, and so waits for whoever has that. An `fsync` of its own would do too, but would keep other programs' write-backs from the mount meanwhile.
The test is `syncfs::stores_are_saved_by_fsync_of_a_directory_while_their_file_is_being_extended`, in the guests.

**It waits for unrelated files,** for as long as their shard is away. That stays open. A listing would pick the directory's own files, but each `fsync` of a huge or shared directory would then fetch it, on any mount with one mapped file. The cached parent won't do, since another mount may have moved the file in.
