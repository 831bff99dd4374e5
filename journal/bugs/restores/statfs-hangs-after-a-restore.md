# `statfs` hung after a restore from before `add-shards`

**Found by** a tester of the operator's tools.

**How it showed.** A mount that had stayed went on greeting shards that were gone, so its `df` never returned.

**Cause.** A client's count of shards only rose.

**Fix.** If shard 0 welcomes it in a new era with fewer shards than it knows, it stops for good, as for any other history with the same ids.

**Tests.** `restored_state::a_mount_that_outlives_a_restore_from_before_a_shard_was_added…`.

**Cost.** Such a mount must be mounted again, even if it had used no added shard.

**Not taken.** Dropping the lost shards would let it go on, but any inode number that it has seen in a listing may be issued again.

At first that was all, and a mount that had a session with a lost shard still hung: each hello for that shard made the server end the connection before shard 0 had answered. A server now answers such a hello as one that does not lead.
A mount whose session with shard 0 had ended never asked that shard either. It now does when an added shard has no leader.
