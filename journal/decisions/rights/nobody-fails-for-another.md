# Waiting and evicting on time, without `EBUSY`

**Problem.** At c8da5ff a holder could say that it was "draining", keep its rights for as long as it said so, and the reader got `EBUSY`. Three things
led there: a store that was away, plain overload, and an outage in the middle of a change across shards. And the recall timeout lived in the leader's memory: with
a dead holder and a new leader every 3 s, a reader waited 66 s. The documents allowed all of it. The promises do not.

The alternatives below were weighed on paper. Each has a flaw that no measurement would mend, so only the chosen ones were built.

## Getting a right back past a stuck upload

A release sat in the stream, behind a batch that waited for its pack. So one pending write tied up everything that the mount held on that shard.

| Option | Why not |
|---|---|
| Ship the names, and hold back only the contents | `DONE` could then be saved while `part1` is empty. |
| Put the bytes in the log while the store is away | Bounded, so it only puts the problem off. |
| Keep one stream, and lift releases out of unsent batches once it is stuck | By then the client has dropped the directory from its cache, and can't even read its own files. |
| Let the holder vouch for a name, and keep the right | Serves `stat`, but not `open`, nor the `rm` that would make room in a full store. |
| **A second numbered lane** | Chosen. |

A *handback* names the last batch that it must follow, and is sent as soon as that one is. It costs no extra round trip: it leaves in the same packet as the batch. A
right that unsent batches rely on is not given up until they are sent, and further changes under it wait, so no release is ever stuck.

That was not enough for the reported case, which is one new file *in the same directory* as the old one. The first design listed the unsaved names and kept just those.
A backlog can have 65,000 of them. The holder now does the opposite: it keeps the range of all names, and cuts out what is asked for.
At first it cut out just that name, and gave up at 4,096 pieces, so the 4,096th `rm` waited for the store. Now it gives the whole gap between the two nearest unsaved names, so their number bounds the pieces.
The price is a round trip if it then creates in that gap.

The `Finish` of a change across shards can be stuck too. It doesn't name its inodes, and so counted as using every directory. But it is only a short cut: the holder
now tells the shard to ask the coordinator instead, and after that the `Finish` ties up nothing, not even the file that moved.

**Whose fault is it?** A holder that alone can't reach the store must be evicted, and one that shares an outage must not. The leader writes an object of the
size of the stuck pack. A `HEAD` would have passed on a full store, and so would a small object on a nearly full one.

## Changes across shards

The plan was to stop the recall clock while the other shard is down, which takes probes between shards, and a way to tell a client the fate of its transaction through a
participant. Neither is needed if the client never keeps the right. Before the commit it aborts, which takes no message, since the coordinator presumes an abort. After it, the
client hands over and the participant asks the coordinator, as it already did for dead clients. The coordinator's clock stands still while it is down, so the outage evicts nobody.

Reading for this found a hang with no `EBUSY`: a client that was evicted by a participant, and still renewed with the coordinator, kept the transaction in doubt until its partition healed.
The coordinator now sends an *inquiry*, with a recall's deadline. So does a shard whose lock is wanted, since that wait also began again with each leader.

## Locks

An unlock used to follow the work in its own stream only, so a lock could move while a file on another shard was unsaved. The oracle looked only at writes to the locked file, and let
a wait for a lock last for ever. That also hid a second bug: a holder that alone lacked the store had its unlock stuck behind the upload, yet answered every inquiry, and was never evicted.

Now the client keeps an unlock until it can overtake nothing on any shard, and answers an inquiry about its locks only once the uploads that were under way have ended.
Holding back the answer only for a waiting *unlock* would have missed the commonest case, a holder that is stuck in `fsync` before it unlocks. The price: a mount that alone lacks the
store is evicted if any of its locks is wanted, even one under which it wrote nothing.

Waiting for another shard brought the same question again: is that shard down, or is the holder cut off from it? A lock can't be handed over in doubt as a transaction's rights are, so this does take a probe between
shards. They already tell each other of stalled recalls, so it is one note in return (`shard/src/leader/peer_watch.rs`). On paper there was also an unlock that names its batches, for the next holder to wait on. It would
evict nobody needlessly, but puts new state in the log that somebody has to collect.

## One timeout for the whole call

All of this section has since been replaced by [a fixed patience](patience.md).

Deadlines are in the log now. That leaves two holders that fail in turn: the second has just renewed, and its lease has 4.5 s to run.

But a lease protects the holder's *reads* from writers. A reader needs only that nothing more of the holder is saved. So the shard can *fence* it at any time, and let readers go on.
The price: until it hears, a fenced mount may answer `close` with success, though others have already seen the tree without its work. Its syncs fail. To close that gap, `close` would need a round trip,
and then `tar` would stop whenever the servers do. So the first holder in a call gets its whole lease, and only a later one is fenced early. It gets half a second of silence, less than which a busy machine would lose work for
a neighbour's failure. Three failures in turn within one call therefore take 5.5 s, not 5.

Shorter leases were the other way: 2.5 s covers two failures and no more, and halves the outage that a job rides out.

**Fencing alone was not enough.** `deputy check` then saw 34 reads of 6.0 to 11.7 s in 16 runs. A kernel makes a lookup wait behind a `mkdir` in the same directory, and the `mkdir`, as a writer, had to
wait out the second lease. So leases are short after all, but only when it matters: while any recall is open on a shard, no lease there runs past its deadline, or past half a second from now.
A recall that is answered in a millisecond shortens nothing. One to a dead holder has everybody's lease end together with that holder's.

**Then fencing went.** A review showed what its price meant: a listing missed a file, and that file's `close` succeeded afterwards. That breaks promise 4 to keep promise 3, and a failure may cost time
but never a right answer. Fencing had also not cured the long reads: 7 of 22 overloaded runs of `deputy check` still had one, mostly a mount that was evicted on one shard and got a new timeout on the next.
So nobody is given up before its lease has ended, and three things keep that short:

- A shard with a stalled recall tells the others when it is due, and their leases end then too.
- Meanwhile each entry logs a limit on all leases. Without it, an election on the *second* shard started a full lease again (seed 1003, 8 s).
- A holder that shows no sign of working on its recall gets no lease past the time when that is due.

That removed a state of sessions, a message, and the oracle's separate view of the tree for each fenced client. It costs some extra renewals from every busy client whenever any
holder dies, since leases last half a second at the end. A mount whose round trip is longer than that can still be evicted for a neighbour's death, loudly.

## What a review found in outages of the store

- Leaders that each lasted a second or two used up the deadline before any had tested the store, and the next evicted a healthy holder that it had not yet heard. That a holder awaits the store is logged now.
- A store that took 2 s over a write counted as down, so a holder that alone lacked it was extended for ever. A slow store now excuses an upload for twice as long as the leader's own took.
- One waiting `ls` or `chmod` kept every `rm` out of a directory. While the store is down, writers overtake those who are stalled.

## Overload

With `scripts/bench-case farm --contents --sessions 4000`, which saturates the store, 125 to 161 calls a run had failed with `EBUSY`. Without `EBUSY` it was worse: 43 to 62 healthy sessions
were evicted in each of three runs. Their packs waited many seconds for one of their process's 48 turns to upload, while the leader's single test write passed. We had assumed that the leader's write and the holder's see the same store.
Excusing a queued upload would have made the reader wait for the whole queue. Instead, uploads that a recall waits for move to a queue of their own. Three runs then had no eviction and no failed call.
That is the load generator, whose sessions share one queue. We have not run it with thousands of real mounts.

## What is still too slow

`deputy check` ran on four-core virtual machines, up to three clusters on each. After fencing went, 6 of 27 runs of 480 s had a read of 6.1 to 8.8 s. Every second lease had ended in time; what failed was the call's account of its wait.
A writer that queued behind another waiter was charged nothing, and with that fixed 45 runs of 240 s had two such reads. A wait for a holder that came back was not carried on; now it is, if the holder was silent for a second.
At 3ee5ee2, 4 of 45 runs of 300 s still had a read of over 6 s, the longest 6.3 s, each with several mounts failing. No run had a wrong answer.
[SEMANTICS.md](../../../docs/SEMANTICS.md#how-long-a-reader-waits) lists what remains. Adding up waits has needed one special case after another. A deadline that starts with the system call would need none, but a mount is not told where a path walk begins.

The simulator misses some of these, because its reader's clock stops for 8 s after any fault of a server. With 2 s, 1,500 seeds pass, and the scenario of the slow store fails at 7.3 s.

## Wrong guesses

- That all waiting should carry over from call to call, as a path is walked. A nonstop lister of a busy directory would then soon have no time left, and fence any writer that paused. Only a wait that ended
  in a failure carries over.
- That waits for live holders need not be counted at all. In one seed a rename held a reader for 1.6 s, its mount died, and the total was 6.1 s. They count within a call now, and a reader is held half a second at most.
- That the rest of the walk is quick. Two mounts lost the store, and a reader took 9.6 s: the second one narrowed its right after half a second, and by then the first wait was forgotten. It is now carried
  for up to 2 s. And an upload counted as under way for a whole second, which put one seed over 6 s. That is half a second now, if the leader's own writes are quick.
- That narrowing is invisible. The holder had shown an mtime that the shard had not seen, another client with a slower clock changed a name, and the merged time was the old one. `Narrow` carries the time.
- That silence is the holder's fault. In one seed the leader became unreachable just as a call ran short of time, and it fenced a healthy client. It now fences only while it hears others.
- That one good write shows the store to be up. It may have come back a moment ago, with the holder's next try still to come. It takes two.
- That a fenced mount could be greeted like any other. The welcome carried what was left of its lease, and one `mkdir` got in before the news.

## Evidence

`sim/tests/scenarios/waits.rs` has each case, at every step of a rename for those across shards. The simulator's oracle no longer knows `EBUSY`. It gives a reader 6 s in all
(it was 6 s for each spell of trouble and each shard), and stops that clock for the store only if an unsaved change bears on the answer. A wait for a lock gets the same 6 s, from when every holder has let go or is down. It catches the planted `RestartRecallTimeout` and `AnswerBehindStore`.
