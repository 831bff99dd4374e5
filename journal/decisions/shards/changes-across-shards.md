# Changes across shards, answered at once

## The problem

A `link`, `rename` or `unlink` that spanned shards was a two-phase commit of its own, and its call waited for it: two round trips each, with its directories locked.
`cp -al` from one job's tree into another's, and `rm -r` of both, took 9.3 round trips a file. The locks also hid saved directories
[behind a stalled upload](../rights/slow-uploads.md#a-transaction-behind-a-later-upload).

The client holds every right involved, so nothing but a failure can refuse such a change. There is no reason to wait for it.

## What a transaction is

Weighed on paper; only the last was built.

| Option | The case against it |
|---|---|
| One transaction for each change, behind its call | The next record on either shard must follow the decision, so a run is a chain of two round trips a link. Calls would be quick until the chain was full, and recalls slow |
| No prepare: the coordinator applies the change and forwards it | The other shard can't tell what it may have missed. On an eviction it would have to hide all that the session held, for as long as any other shard is down |
| A list of spanning changes, prepared together | A create or a release between two of them must follow the first and precede the second. The coordinator's batch can do that, but one on a participant ends the list. A build that has temporary files on one shard and outputs on another would get a list of one |
| The participant applies its batch at once, and undoes it on an abort | Others hold names in the same directories and change their times meanwhile, so the undo log would not fit any more |
| **Whole batches: the participant keeps its batch, and applies it on the commit** | Chosen |

A batch was atomic already, and streams already knew how to wait for each other. So in the client a transaction is two more kinds of [hold](order-across-shards.md), and the rest follows:
recalls, narrowing, unlocks, syncs and the blame for a wait all go by whether a batch is *ready*. The table of locked inodes went, with the stage in which a call waited,
aborts for a recall and their back-off, withdrawn steps, and the case of a directory that was on two shards at once: its origin now coordinates a move.

The shard pays for it. A prepared batch may have to be applied after its session has ended, with no rights left to check. So they are checked when the session ends, against the batch's
*footprint*, and that is what stays hidden. Its inode numbers are spent then, its pack is kept, its pointers count in a census, and a reader who has been led to an inode that it brings must wait rather than hear that it is gone.

## When it is sealed

As soon as none is under way ahead of it, as in group commit. A batch that lingered for its usual 100 ms, or 3 s with contents, would cost fewer commits. But all that is in it shares the fate of two shards, and every recall would
have to begin the commit. For the same reason the batches are flushed when they first join.

A full batch, a sync or a recall seals it earlier. A third transaction in a row waits, since a recall must sit through them all at two round trips each. A distant mount gets one.

## What it costs

- **A mount that loses one shard loses work on the other.** Before, its call waited, and started over. Now that call has returned, so the abort is a loss, and loud.
  The other session ends as one does whose work follows a loss, a lease later. No recall, election or outage aborts anything.
- **A rename across shards can be hidden by the mount's earlier upload,** as a rename within a shard always could. Before, the call waited in its place.
- What rests on an undecided transaction gets no timeout in the kernel, and is shown only while the leases with all its shards last. Otherwise a mount could show a file at its new name on one shard while
  the other had evicted it, and given the old name to somebody else. The planted `ShowAbortedChanges` is that.

## An eviction that loses nothing

A participant can end a session whose batch is prepared while the commit is on its way. To call that a loss would be safe, and false half of the time. So the client leaves that session in place, unusable, until it has heard from the coordinator.
If the commit has never been sent, it aborts instead: that might be waiting for the store.

## A move must not wait behind an upload

A relocation is such a transaction too, but no program has asked for it, and nobody can use the directory until it commits. So it begins only when both streams have nothing that waits.
The first version skipped the move otherwise. With eight jobs starting at once on each mount that was nearly always, and 3,331 of 4,000 job directories stayed on one shard.
Now the mount's later changes wait until the streams have drained, which takes one upload. After half a second the directory stays where it is.

## Measured

Through real mounts, 10 ms from 8 shards, in the development profile on a busy machine, so these are upper bounds: `deputy bench sharing DIR/mnt{0,1,2} --rtt-us 10000`.

| Pattern | A step | Round trips |
|---|---|---|
| `link_across_shards`: link 3,000 files into a job on another shard, remove both jobs, sync | 0.20 ms | 0.02 |
| `move_across_shards`: the same with renames | 0.15 ms | 0.015 |

Before, each of those files took two transactions of two round trips.

## The judges

The oracle used to take a spanning change for made when its commit was recorded, and its call for unanswered. Now it is made at once, with a part in several batches. A transaction is saved when any of its batches is applied,
and all the others must be prepared by then (the planted `CommitUnprepared`). A lost batch takes the changes with a part in it, and those that rest on them; only what follows a transaction in its stream may rest on another stream.
A session may say goodbye to unsaved work if one of its transactions has a batch in a session that has ended.

The first 2,000 seeds found three faults. A create in a directory whose move was lost was the oracle's own mistake. A waiting call missed the wake-up when another joined its shards.
And a move that had been lost at its origin was prepared after another client had brought the same directory there, which counted as overstepping.

One run of the checker in nine found a saved name hidden while the store was away. Its records were lost, and two more runs of its seed were clean. Reading turned up one cause that fits: a holder tried only once to narrow a recalled right,
and could not while the directory's move was undecided. It now tries again whenever more is saved (`a_directory_that_was_slow_to_move…`). That this was the checker's case is not shown.

Tests: `sim: transactions`, the workload `Mover`, the checker's publisher, and `shards` on real processes.

## What is left

A session whose transaction is aborted ends only once it has saved what came before. If that waits for the store, so do the mount's own calls on [what it has changed since](../../bugs/operating/lost-transaction-holds-up-lookups.md). Other mounts are not held up.
