# A slow upload is not the holder's failure

**Problem.** Object stores have long tails. When 2% of the store's calls took 6 s, healthy writers were evicted: the leader's own test write was
one of the other 98%, so the store was "up" and the holder was to blame. With a patience of 2 s in place of 5, that would only get commoner.
And a reader whose fetch was one of the 2% waited 6 s with nothing failing.

## Who sends it again, and who decides

Only the chosen way was built. The others were given up on paper, each for the case beside it.

| Option | The case against it |
|---|---|
| Send the pack through the leader | It would even save a mount that has lost the store. But packs of 8 MB would share a connection with renewals and recalls, and on a saturated store every slow pack would cross the network twice more. |
| The client repeats after half a second | On a saturated store every awaited upload is slow, and would be sent two or three times. |
| The same, unless its recent uploads were slow too | A mount that uploads now and then knows nothing recent. And after an outage all its recent uploads were slow, so it would hold back just when the leader starts to blame it. |
| The same, from a budget of tokens | An empty budget is an eviction. |
| **The leader asks for it** | Chosen. It was writing test objects anyway. |

The leader asks when a write of its own, no smaller, began a quarter of a second later than the upload and has ended first. It has *overtaken* the upload.
That compares orders and not times, so it needs no idea of how fast the store should be. A store that is slow or queues for everybody overtakes
nothing, and gets nothing twice. And one party both asks for repeats and lays the blame, so nobody is blamed for a repeat that it held back.

A holder is blamed after three such tests, when its patience has run out, and when its upload has taken four times as long as they did. While nothing overtakes it and the
leader's own write is slow, its patience starts again. Up to three tests run side by side. With one at a time, a test that met the tail made the store look down, and
two tests on a store of 2 s took 7 s.

In the simulator (`scenarios/slow_store.rs`; writes take 5 ms, or 6 s if late), a reader of the new file waits under 0.5 s if the upload is late,
under 0.9 s if a test or a repeat is late too, and under 1.3 s with three late writes. On a store where each write takes 0.3 to 4 s, it waits for one write, and none is repeated.

## A store that is slow and uneven

Here two aims collide: a holder that alone lacks the store must go within the recall timeout, and a healthy one must not go at all. Three tests can't tell a store whose writes take
up to 4 s from one that takes up to 8. We ran 300 simulated cases for each figure. Each write takes from a quarter to twice the *usual* time, at random, and a `chmod` waits for one upload.

| An upload may take | Usual 2 s: healthy holders evicted | Wait for one that lacks the store: median; 95% | Usual 3 s: evicted | 4 s | 5 s |
|---|---|---|---|---|---|
| Twice the quickest test | 4 | 4.1 s; 5.6 s | 17 | 22 | 23 |
| Twice the median | 1 | 4.7 s; 7.0 s | 8 | 11 | 18 |
| **Four times the second longest, but 4.4 s at most if no test took longer** | 0 | 4.8 s; 5.5 s | 10 | 13 | 6 |
| The same, with six tests at once | 0 | 4.8 s; 4.9 s | 12 | 28 | 22 |

(The first row also went by the median once that reached 4 s.) None evicts a healthy holder at a usual time of 1.5 s or less. **On a store that is both slower than 2 s and this uneven, 2 to 4 in 100 awaited
uploads still cost a healthy holder its session.** Readers are past their limit there anyway, and the cure is a longer `--recall-timeout`: the 4.4 s is twice the patience.

**What it costs.** A mount whose own link needs more than the patience for one pack looks like one that has lost the store, and the repeats don't help it.
A client repeats only its two oldest uploads at a time for that reason.

## Two writes of one pack

They have the same bytes, and each replaces the object atomically. The slower may land at any later time. If the collector has deleted the pack, it is
garbage again, and if it has compacted it, the whole pack is a superset; the next rounds deal with both. Readers already coped with a pack that is rewritten
under them, and a request that timed out could already land late. In a directory, each write has its own temporary file, which the collector removes only with a dead pack.
The simulator lets late writes land, and `contents::an_upload_that_hangs_is_sent_again_and_may_land_after_its_pack_is_compacted` does on real processes.

## Reads

No leader knows of a fetch, so `packs/src/hedge.rs` decides alone. It asks again after 0.4 s, then after twice as long each time, with eight repeats at most in a process. It doesn't
while the latest fetch took half as long or more. Holding back wrongly costs only time here, so the option that failed for uploads will do. The simulator's fetches take no time, so only
tests of the `packs` crate cover this.

## A transaction behind a later upload

This is history. Transactions [now lock nothing](../shards/changes-across-shards.md), and there is no step to withdraw.

A change across shards waits for earlier uploads before it begins. But another thread's write can get into the stream ahead of its prepare or its commit, and if the store stalls just then, so does that step.
Two seeds in 8,000 showed it. In one, another mount's listing of the directory that was to move waited out the outage; a flush now passes a prepare, which has changed nothing.

With the commit stuck, the mount's own calls on the transaction's directories waited for the store too (2 seeds in 11,300), and so did anybody who needed a *right* on what a stuck prepare names.
Only the last of these was built:

| Option | |
|---|---|
| Hold writes back between the prepare and the commit | They would wait for a shard that they don't need. With a limit on that, the miss is only rarer |
| Record the commit only when no upload is in its way | A mount that always has one never commits |
| Let reads see the state from before, until the commit is sent | Right for what is cached. But no grant on those inodes can be used meanwhile, so a name that is not cached still waits |
| Send the steps as handbacks, which pass a stuck batch | A session's final watermark would no longer tell whether it had committed |
| Withdraw a step once a call has waited for it | It takes a list of who waits. And a rename that nobody waits for is still better off unlocked, since it can then be interrupted |
| **Withdraw any step whose batch is not ready in time** | Chosen |

The record is taken out of its sealed batch, the transaction aborts, and the call waits for that upload as it would have at first. That is safe because a shard has applied no batch that is not ready.
The time is half a second, and doubles with each try. With a fixed time, a mount that always has a slow upload would never commit.
So a reader waits for as long as the last try's uploads took, times two at most. The oracle takes the change back as it does a lost one, and checks that nothing rested on it. About 1 seed in 50 withdraws a step.

## Found on the way

- A test's object is garbage from the start, so in a directory the collector could remove its temporary file during a slow write. The test then failed, and the store counted as down.
- One test served all holders, with the size of whichever asked first. It now has the size of the largest.
- A test began the moment that an upload counted as slow, and counted only if it had. Each report moves the upload's age by a little, so half of the first tests asked for no repeat and were no witness.
- The first version kept the time at which an upload began. On a new shard that can be before the lease clock's zero, so the first test came too early and a reader waited 0.65 s.
