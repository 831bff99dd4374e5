# `fsync` of a directory did not save other mounts' names

**Found by** a tester of names and locks, for a directory with one writer: ten syncs succeeded, the writer was killed, and two names of ten were left. For several writers it had been accepted as a limit.

**Cause.** The sync asked for the directory's attributes, and a `stat` recalls no writer of names. Its second flush also made a lone writer share the directory.

**Fix.** The client core sends a `Flush` query after its own work is saved, unless it holds the whole directory. The leader has every writer flush, and they keep the rights that they use. A dead writer is evicted as for any reader, and that fails only its own syncs.
A listing would have saved the names too. But it stops all writers, and carries every entry.

The simulator's oracle now demands this of every `fsync` of a directory.

**Tests.** `others_work::each_of_many_fsyncs_of_a_directory…`, and `fsync_of_a_directory_that_both_write…`, which was expected to fail.

**Cost.** In a shared directory: a round trip, a flush by each writer, and a wait for their uploads. The kernel locks the directory during an `fsync`, so lookups of uncached names there wait on that mount. They did so for the mount's own uploads already.
The judge of `deputy check` knew that lock only for changes, and now knows it for `fsync` too.
