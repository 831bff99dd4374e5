# Replicas notice when their effects differ

**The problem.** The log's digest covered six counters. A bug that had two replicas accept the same batch with different effects was found only by `deputy fsck`.

**At each entry.** From format 7 the digest also covers what each change leaves in each inode that it touches or deletes: its attributes, its parent and its count of entries (`note_effect` in `namespace/src/tree.rs`).
That is ten multiplications for each inode, on memory that has just been written, and no stored state: it starts from zero with each entry. Its cost was not measured. A replica that differs stops, as for a verdict.

The first idea was to mix in the tree's `Usage`. But its `tree_bytes` is an estimate from the sizes of Rust types, so a build with another layout would have stopped at its first entry. And the three sums miss a wrong mode, time or link count.

Names, extents and extended attributes are left out, since hashing them would cost every change for their length.

**Now and then.** A leader puts a mark in its log, each replica takes the audit's digest of its whole state there, and `status` compares the latest four (`server/src/comparison.rs`). That covers the rest, and memory that was damaged at rest.
The pause is ten minutes, and 30 µs more for each inode, so that digests take about a hundredth of a core for each shard at most. That rests on 0.3 µs an inode, which is a guess from the speed of checkpoints.
A server takes one digest at a time. It is a mark of its own, because an audit's would end the warning about dropped commits.

At first no replica stopped for such a difference, since digests don't say which is right. [Now they do](../../bugs/replication/replicas-that-differ-serve.md).

**Tests.** `shard: builds::a_replica_whose_changes_leave_other_attributes_stops`, `server: audit::replicas_are_compared_by_themselves…`.
