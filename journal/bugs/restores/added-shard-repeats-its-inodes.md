# A shard that was added again after a restore repeated its inode numbers

**Found by** a tester of the operator's tools.

**How it showed.** After a backup, `add-shards`, a restore and `add-shards` again, an old descriptor on a mount that had stayed read another file's bytes, and its old working directory was another's.

**Cause.** An added shard began in era 0, which had no name, so nothing told its two foundings apart.

**Fix.** From format 11 on that era is named, so the shard disowns such a mount. A mount that reconnects before the shard is added again [notices by itself](statfs-hangs-after-a-restore.md).

**Tests.** `restored_state::a_mount_that_sleeps_until_that_shard_has_been_added_again_fails_too`.

**Cost.** The packs of an added shard have longer names, as they do after any cold start.
