# A shard that went down held up all that a distant mount had on others

**Found by** the author of the same fix for near mounts.

**Cause.** A mount that was 0.25 s or more away let handbacks follow a batch that waited for another shard's word. All later handbacks were then stuck behind it.

**Fix.** No mount does so. That was thought to cost every such reader a round trip. But a participant's batch is saved at about the time when its client hears of the commit, which it waited for already.

**Cost.** A round trip for a reader of what the coordinator's batch has changed, or of a directory's move that is vetted.

**Tests.** `sim: other_names_of_a_distant_mount_do_not_wait…`, for both roles.
