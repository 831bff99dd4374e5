# Spreading directories over shards

**Problem.** A delegated `mkdir` must stay on its parent's shard, or it is not local. Left at that, every job lands on the shard of the
common parent. Load must spread both when workers make their own job directories and when one scheduler makes them all.

**Options**, weighed on paper.

1. Place a directory when it is made in a shared parent. That misses the scheduler, which holds the parent alone.
2. Spread the top-level subdirectories of each job. That misses flat jobs, and costs round trips for each subdirectory.
3. Move an empty directory just before its first entry, and record its home in its entry. A process whose working directory it is
   knows only the inode number, and would lose it.
4. The same, but leave a forwarding note at the shard that issued the number.

**Chosen: 4**, for both cases, so there is one mechanism: a `mkdir` in a shared parent is a local `mkdir` followed by the same move. The
new home is a hash of the inode number, not the least loaded shard: it needs no gossip, and a crowd that starts together cannot all pick the
same shard from stale figures.

**What it costs.** Two round trips for each job. A directory moves only while empty, so a tree that one client builds under a directory
of its own stays on one shard however large it grows. Nothing rebalances later.

**Two things that we nearly got wrong.** The new home must be the coordinator of the move, or a reader could follow the note to a shard that
has not heard yet, and be told that the directory is gone. And a client that aborts must first wait for every `Prepare` to be saved or lost:
otherwise a participant can confirm the abort, prepare afterwards, and wait for ever for a decision that has been forgotten.

**Measured.** With 4,000 workers that make their own directories, the busiest of 8 shards carried 1.06 to 1.13 times the mean in six runs of
`deputy bench farm`. One case was missed: a worker that was left alone with the shared parent stopped spreading (see [bugs.md](bugs.md)).
