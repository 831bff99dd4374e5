# Half of a rename outlived `fsck --repair`

**Found by** a tester of the operator's tools. After an override of one shard and a repair, `rm` of a leftover name freed a file that had been synced since. A directory with its old parent evicted every mount that renamed it, and one that was on two shards evicted its first writer.

**Cause.** The repair knew only inodes that were missing. Those need no recall, and no knowledge beyond the dangling name.

**Fix.** `fsck` works in rounds. The violations name *suspects*. A second audit brings each suspect's copies and all its names, and from those `fsck/src/repairs.rs` plans:

| Found | Repair |
|---|---|
| More names than links | The count is raised. A file that was about to be freed is kept |
| A directory with several names | One stays. A search from the root picks it, so that the directory can still be reached |
| Another parent than the one with that name | The parent is set |
| A directory on two shards | One copy gets the other's entries, and the other then goes. A name that both use gets its inode's number as a suffix |

The leader recalls the inode, and grants it to nobody until the repair is logged. Each repair states what it expects, so a late or repeated one does nothing.

**Ruled out.** Adding the dangling names to the link count is not safe to repeat. Keeping the name in the recorded parent can cut a subtree off, when each shard has kept half of an inversion. Lowering a count could free a file if two checks ran at once, and a count that is too high only wastes room.

**Tests.** `fsck: repairs::*`, of which three replace the unit test of the old plan.

**Left.** Between the override and the repair, such a name is as dangerous as before. An inode with no name is still reported, and not given one.
