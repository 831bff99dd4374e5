# A user could overwrite a file that it might only read

Found by two testers, of mappings and of jobs.

**How it showed.** An ordinary user called `preadv` on its own file, while a second thread pointed the list of buffers at a read-only shared mapping of root's file. Within five calls root's file had the user's bytes, on every mount.
It took only that somebody had that file open with `O_RDWR` on the same mount.

**Cause.** The mount [writes what a read puts into a shared mapping](../../decisions/kernel/only-mappings-use-pages.md#reads-into-mappings) to the mapped file too, exempt from checks. It finds the buffers in the caller's memory, after the kernel has, and took any shared mapping for one that takes stores.

**Fix.** Only a mapping that is shared and writable counts (`mount/src/shell/read_call.rs`). The caller can still choose among those, by its list or by `MAP_FIXED`, but it could have stored there itself.
The other reads of a caller's memory choose only bytes, offsets and ranges for the descriptor that the request names.

**Test.** `read_buffers::a_reader_that_changes_its_list_of_buffers_cannot_write_a_file_that_it_may_only_read` changes the list while the mount is paused.

**Cost.** None.
