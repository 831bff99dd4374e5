# `fsck --repair` did nothing for an inode whose number a dead mount still had

**How it showed.** Found by a reader of the operator's tools. One shard went back, with nothing to show it, so its sessions went on. A name on another shard pointed to a lost file. `fsck --repair` failed after 30 s, and would have for an hour.

**Cause.** A repair takes no number that may yet be used. To the shard, the mount that had made the file had still to use it.

**Fix.** The leader evicts such a session if it is not connected, which frees the number. One that is connected is either sending that change again, or has been ended at its greeting.
To take only the number from the session would have it evicted later as a liar.

**Cost.** A mount that was only away loses its other unsaved work on that shard too.

**Test.** `shard: overrides::a_repair_ends_the_session_of_a_dead_mount_…`
