# An `fsync` waits for unrelated work on a shard that is away (open)

**Found by** a tester of the promises.

**How it showed.** A mount had one unsaved write on a shard whose servers were paused. `fsync` of a saved file on a healthy shard waited for the whole outage. Without that write it returned at once.

**Cause.** Every sync awaits all of the mount's streams. A directory's files may live on any shard, and so may the directories on a file's path.

**No fix was tried.** It would have to know each stream that the file, its names and their ancestors depend on. One that it missed would turn a wait into a false success.

**Test.** `fsync_of_a_file_does_not_wait_for_unrelated_work…` is expected to fail.
