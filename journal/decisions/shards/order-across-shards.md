# Order across shards

## The problem

Each stream kept its own order, and nothing more. But a file stays on the shard that made it when its name moves, and a directory's entries can be on any shard.
So on real processes, with the store away and the mount then killed, others saw:

| The job | What was left |
|---|---|
| overwrites `p/result`, which was moved in from another shard, and creates `p/DONE` | `DONE`, and the old result |
| writes `p/out/x`, and renames `p` to `final` | `final`, without `x` |
| writes `p/part`, and truncates `p/result` | the truncation, without `part` |

The third is not in the design, which speaks of changes *in* a directory following changes to its files. But overwriting a status file is as good a
signal as creating one, and no program can tell where that file lives. So a file's modification counts as a change in its directories, both ways.

## The mechanism

A *hold* says: this stream sends nothing from this batch on until that shard has saved that batch. "Ready" takes holds into account, so recalls, narrowing,
releases, unlocks and transactions needed almost no change: they already coped with a batch that waits for the store.

**No circles.** A hold is always put on an open batch, and always names a sealed one, which is sealed first if need be. So a batch waits only for batches that were sealed before it.

**No long chains.** A job that writes to a remote file and a neighbour of it in turn makes each batch wait for the last, at one commit a link. Credit alone would allow
tens of thousands of links, and a recall must wait for them all. So a chain has four at most, and then the call waits. Such a job runs at the speed of commits; it always was the worst case for this rule.

Options, all weighed on paper:

| Question | Chosen | Rejected |
|---|---|---|
| Who waits? | The batch | The call: it holds the kernel's lock on the directory for as long as the store is away. The shard, told what each batch follows: a log that waits for another log can't be applied by itself |
| Which files need it? | Those that the shard has marked as *remote*: one bit, in padding, set when a transaction names the inode in another shard's directory, and sent with each grant | Any file whose directory the client doesn't know. That is every shared log after a recall, and every file with two links, and would tie them to every other shard's outages |
| What does a change in a directory follow? | The modifications of remote files in that directory, or of those whose directory is unknown | All remote modifications on any shard: a job with one moved log file would make a chain with all its other work |
| What does a remote file's modification follow? | All work on its directory's shard; on all shards if the directory is unknown | That directory's work alone, which would cost every write a look at its parent |
| What does a directory's rename follow? | All unsaved work | What is below it, which takes parent pointers that the client may not have |

The last also replaced a special case: moving a directory used to wait for earlier moves on other shards, lest losing one should close a cycle.

The farm pays a test of a flag or two for each change. It moves files in from scratch directories but never modifies them there, and renames no directory, so it makes no hold:
a breakpoint counted none in 1.5 million changes (64 sessions, 8 shards, empty files). In a profile of that run, the new functions that are not inlined had 0.3% of the load generator's samples.

## A change that itself spans shards

At first its call waited for the earlier batches, and then for its transaction. Now it is [answered at once](changes-across-shards.md), and holds carry the transaction too.

## When the earlier batch is lost

The held batch and all after it must go too, and the cache shows them. Three ways:

1. Cut the stream and repair the cache. That needs an undo log in the client, new pack names, and a purge of the kernel.
2. Forget the session at once. The kernel would still show the lost names, earlier work would be lost for nothing, and the shard would hold the rights until it evicted a client that seems dead.
3. **Save what comes before, let the lease run out, and say goodbye.** By then the kernel has nothing cached, and the shard's answer takes the same path as an eviction.

The price is a second loss up to a lease after the first. Accepting fails until then, or new jobs would start in between and be lost too. (At first it waited, which would have blocked the mount's control socket for as long as the store was away.) Meanwhile the holder reports no progress, so a reader is not kept waiting for work that can't come.

**No hold without a change.** A call could once fail after taking its hold, as a `truncate` of a directory did. The first remedy ignored a hold that had no work behind it when the loss came. But any later
work in that batch was still lost for nothing, and seed 2540 showed it. Now a call is checked first, takes all of its holds or none, and then makes an edit that can't fail.

## Whose fault a wait is

A recall that waits for a held batch reports what is at the end of the chain: an upload, or another shard and for how long that has been silent. The leader tests that service itself.
A shard that answers renewals and commits slowly counts as progress. The first version missed that, and seed 7756 evicted a healthy client behind a slow disk.

## The judges

The oracle works out from its own tree what each change must follow, and checks that when the batch is applied. About a third of the seeds make a hold, and one in 400 ends a session for one.
It allows a session to end, by a goodbye or an eviction, if it loses a change that may follow a lost one ([simulator.md](../testing/simulator.md#a-second-reader-on-the-judges)).

The checker knows where a file surely had a name, from the call that gave it one until anybody tried to take it away. Its usual jobs would seldom show a violation, since their own
writes hold up their signals too. So one builder's job in four publishes with no contents on the signal's shard. That caught the planted `OvertakeOtherShard` in 156 s.

Three wake-ups were missed at first, and found by the audit of sleeping calls: what a call must follow can shrink while it waits.

## Locks

The oracle's rules on locks were tightened at the same time. A waiter no longer counts as a holder, nor does a reader stand in a reader's way. "Saved before the lock moves" now covers ranges, shared locks and changes across shards. Two faults came out:

- **A killed rename outlasted its lock.** A change across shards went on after its caller had died and its lock had moved, and even started over after an abort. Now it aborts unless its commit has been recorded, and an unlock follows that commit.
- **An interrupted call could leave a lock behind.** If the link failed while the answer was on its way, the call ended with `EINTR` and the shard kept the lock until the file was closed. Now a call that ends without its answer unlocks what it asked for,
  unless its owner may hold some of that already; then it waits for the answer. That replaced two special cases. The first version of this unlock followed no work, and seed 7286 had it overtake the owner's real unlock.

Tests: `order` on real processes, and `sim: across_shards`, `locks`.
