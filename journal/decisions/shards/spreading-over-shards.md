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
`deputy bench farm`. One case was missed: a worker that was left alone with the shared parent stopped spreading (see [bugs.md](../../bugs/testing/first-finds.md)).

## Moving only what is worth it

**Problem.** A move is wasted on a directory that gets one file and is handed back, and every later step on it spans shards. And `mkdir` in a shared parent waited for the move,
so one scheduler that made every job's directory was the limit of the whole farm.

`mkdir` now moves nothing. The first entry does, and [waits for no commit](changes-across-shards.md). The origin coordinates, and a directory can take its entries with it. For when to move, on paper:

| Option | The case against it |
|---|---|
| Make the directory on its final shard, with no move and no forwarding | The maker must guess, and a scheduler knows least. The worker's first lookup then waits for a transaction, however small the job |
| Move only what has proved busy | A scratch directory is shared by the time it is busy, and nobody holds it whole. All of them would stay on their parent's shard, and so would a farm of small jobs |
| A budget of moves, earned by changes | It can't tell thousands of small directories that stay from thousands that are gone at once |
| **Move at the first entry, unless the last sibling was short-lived; move a tree that stayed once it is busy** | Chosen |

In a busy tree a directory moves when it gets a subdirectory, or has 64 entries itself. Moving only the top would do nothing for an archive with everything below one directory. Moving each directory that gets a file
would cost a flush for each that a build comes back to.

The files in a moved directory stay, and become remote. A client that held one would not hear of that, and might let a signal overtake its write (the planted `ForgetFilesLeftBehind`). So a directory moves only if its mover holds all that it names.

**Measured** with `deputy bench farm --empty --sessions 200 --rate 250 --files 400 --seconds 8` on 8 shards, one run each. That is a bad case: most first trees are cut short, and count as short-lived.

| A tree is busy at | Busiest shard over the mean | With `--scheduler` |
|---|---|---|
| Always moved (cac6971) | 1.33 | 1.20 |
| 256 entries | 2.20 | 2.27 |
| **64 entries** | 1.39 | 1.14 |

## What is left

- The scheduler's share of the rate has not been measured with the servers at their limit: `deputy bench farm --empty --sessions 4000`, with and without `--scheduler`. Each of its `mkdir`s still asks for a name.
- Nothing moves a shared directory that has become hot, and nothing moves twice. The leader would have to ask a client to take the directory whole, with all that it names, and `Relocate` would do the rest. A second move
  needs the origin, which keeps the forwarding note, as a third member of the transaction.

**Since then,** [a balancer](balancing.md) moves shared directories.
