# fsck on a cluster that keeps moving

No machine can hold every shard, so each leader checks its own from a snapshot and returns the loose ends: entries that point off the
shard, and inodes named from elsewhere. The command matches those up.

Two things make that hard under load. Replicas can be compared only at one log index, which has gone by before anyone can ask for it.
And the shards' snapshots are of different moments, so a cross-shard rename may be in one and not in another.

Checking again and reporting only what persists was the first idea, and was dropped on paper. A file that flies back and forth can look
wrong in the same way twice. Mending that takes three full scans, trust in `ctime`, and proof that no snapshot came from a deposed leader.

Instead there are two marks in each log (`shard/src/audit.rs`). Every replica keeps a snapshot at the second, which settles both the index
and freshness. Between the marks each shard notes the inodes that cross-shard changes touch. Those, and prepared ones, are checked only
within each shard, and the report counts them. The window is a few commits long, however long the check itself takes.

A wrong guess: that only transactions can tear the picture. Two directory moves, each within its own shard, can show a cycle that never
existed (`moves_within_two_shards_are_not_taken_for_a_cycle`). So moves of directories are noted too.

Packs are read while the collector works, so a fault counts only if a snapshot taken *afterwards* still needs those bytes.
Every byte is read unless `--quick` is given, because a check that passes over a corrupt pack would surprise more than a slow one.

Seen so far: no alarm in all 484 pairs of moments in a script of seven transactions, where plain snapshots do raise some; and none in 100
runs against two mounts renaming across four shards, each of which met inodes in motion. A replica that is down is reported and is no
violation.

## Each pack once

At the farm's size it never finished. Each shard's leader read every pack that the shard used, so a shared pack was read once for each shard, and twice at that: for its checksums, and again for its hashes. With 12 shards that was 9,180 MB of an 854 MB store.
An election on any shard, at any time in those hours, failed the whole check, since each leader needed a later snapshot. And a server examined its shards one after another.

Now the check of the tree only lists the packs that each shard needs, with the end of the last bytes needed. The command joins those lists, and hands them out in lots of 256 to whichever server is free.
A pack that is sound up to that end needs no more thought. Any other goes to the shards that listed it, which read it again, and judge it against a later snapshot as before. For a compacted pack they read only the header, since its holes are the only question.

Sending each pack's state to the shards was the other way. It saves that second look, but a shard would get a million states in calls of 1 MiB, and would walk its tree for each call.

No server keeps anything between calls, so a failed call is just made again, and the time limit counts only while no call succeeds. The check of the tree still starts again as a whole, since its two marks must be of one moment on all shards.

With 12 shards it now read 364 MB of a 354 MB store.
