# Where the time goes on one machine

**Problem.** The farm on one 32-core machine saved 540,000 to 590,000 changes a second, at 17 to 18 µs of the servers' time for each. The goals are 1,100,000 and 8. [On many machines](where-the-time-goes.md) other things limit it.

    scripts/bench-case farm --sessions 4000 --files 2000 --seconds 30 &
    sleep 14 && scripts/thread-load target/release/deputy 14

## What limits the rate

These are three runs of b937aa29 on 32 idle virtual cores of an AMD EPYC, in turn with three that had the servers' disks and the store in memory.

| | On the disk | In memory |
|---|---|---|
| Thousands saved a second | 534; 560; 605 | 592; 619; 625 |
| Cores that were idle, or waiting for the disk | 7.0; 7.9; 7.6 | 8.2; 7.9; 7.5 |
| A worker's typical wait for a name in a shared directory, ms | 45; 45; 42 | 26; 25; 24 |
| **Its typical wait for its own thread, after any answer, ms** | **195; 188; 178** | **209; 199; 201** |
| Workers that were waiting in `write` | 0.3% at most | 0.2% at most |

**The load generator was the limit.** Without the disk the rate rose by a tenth, with the ranges overlapping, and what the servers' answers gained went into the generator's queue.
Yet its 16 threads ran for only 58% of the time. They waited for a processor for 28%, and slept for the rest, though they had work. They were woken about 40,000 times a second.
All of them share one cache of contents, which stands in for the workers' disks, and they take its lock for each file that they write or read.

## The table

Cores are the medians of the three runs on the disk. The µs divide the report's median totals, 18.3 and 23.3, in proportion to those. Floors are estimates, unless they have a link.

| Threads | Cores | µs for a change | Floor | What stops it |
|---|---|---|---|---|
| 24 replicas of shards | 5.5 | 10.1 | [1.3](../decisions/shards/packed-inodes.md#what-it-costs), for the tree alone on three replicas | No function has over 7%. Each session finds its directories cold. See below |
| Clients' sockets | 2.4 | 4.5 | 0.8 | Two thirds is the kernel. **This hardly falls with the rate:** in disturbed runs at a fifth of the rate it was still 2.2 to 2.5 cores. So we take it to be the upkeep of 12,000 connections |
| Logs | 1.0 | 1.8 | 0.3 | 16,000 wake-ups a second, and the kernel's syncs. In memory it takes 0.7 cores |
| Links between servers | 1.0 | 1.8 | 0.3 | 13,000 wake-ups a second, for 150 bytes a change. Three fifths is the kernel |
| **Servers** | **9.8** | **18.3** | **2.7** | |
| The generator's sessions | 9.3 | 16.5 | 3.7, as the whole generator [once took with empty files](farm-speed.md#then-memory-on-a-quiet-machine) | 3.3 calls for a change, on cold memory. A fifth is the kernel |
| Its hashing and uploads | 3.8 | 6.8 | 2.5 | A change writes 8.5 KB. BLAKE3 uses wide vectors only within one file, and most files are small |
| **Generator** | **13.1** | **23.3** | **6.2** | |

A profile on another, busy machine, with 1,500 sessions and 386,000 changes a second, divides the two largest rows:

| Threads | Shares |
|---|---|
| Replicas | Inodes and entries 29%; rights, and other ordered maps 12%; sweeping resident packs 10%; the shard's other rules 8%; the allocator 7%; copies 7%; the kernel 5%; Raft 4%; decoding 4%; the rest 14% |
| Sessions | The client's core 45%; the kernel 11%; copies 9%; the allocator 8%; the benchmark's model 5%; TLS and frames 4%; the cache of contents 2%; the rest, mostly library code, 16% |

**The servers alone can't meet the goal.** 1,100,000 a second on 32 cores allows 29 µs for both sides, with no core idle. They take 42, and with the servers at 8 they would still take 31.
Neither side is within three times its floor. For the servers that would take fewer records, such as one for a directory, and less upkeep for each connection. No local change comes near it.

## What was tried

| Change | By itself | |
|---|---|---|
| The sweep of resident packs walks their map once, and does not search it twice for each pack (55c58073) | Its share of the replicas' threads fell from 8.9; 9.4; 9.6% to 7.5% in all three pairs | Kept. It drops the same parts at the same entries |
| The generator takes its cache's lock once for a segment, and changes nothing if that has the bytes already (17dd5610) | See below | Kept. **It helps the generator, and no real mount** |
| The allocator is not asked for an alignment of 8 or less (4d3fd3ad) | Its share of all samples went from 6.9; 7.1; 7.1% to 6.6; 7.0; 6.8% | Reverted, since that is not worth unsafe code |
| 28 threads for the generator | 525,000 and 691,000 a second, against 555,000 and 514,000 | The default stays. Those threads then wait for a processor for 10 to 17 cores' time |

The shares are from pairs of clusters that ran at the same time on ten busy cores, with 500 sessions each.

The three changes ran together on 32 cores, in turn with b937aa29. The host withheld 15 to 20 cores from the first three runs, which saved under 200,000 a second. One of those, of b937aa29, had a sync of 28 s and an eviction. That was not traced.
In the other three the rate was 555,000 and 514,000 against 526,000, so **no gain in the rate is shown.** The generator's threads were woken 13,000 and 20,000 times a second against 39,000, and the wait for them fell from 180 ms to 124 and 91.
Waits for names grew by about as much, so the queue has moved to the servers and their disk.

The rest of the sweep is four dependent misses of the cache for each part. It looks at 2,048 parts ten times a second on each replica, whether or not any file has changed.
To look only at the parts of changed files would save about 0.4 cores. But replicas must drop the same parts at the same entry, so that needs a new format.

Not tried: optimising with a profile, which suits one so flat, and hashing several small files at once, for which the `blake3` crate has no public function.

## Afterwards: 15964d4d

This build also has changes to credit, beats and the index, and ran on another such machine, so its gain over b937aa29 can't be put down to any one. It saved 673,000 to 716,000 a second. [The manual](../../docs/PERFORMANCE.md#the-farm-on-one-machine) has every run, in turn with ab3137f8.

| Median cores; µs for a change | ab3137f8 | 15964d4d | Times its floor |
|---|---|---|---|
| Replicas of shards | 5.1; 10.5 | 6.1; 9.0 | 7 |
| Clients' sockets | 2.7; 5.5 | 2.7; 4.0 | 5 |
| Logs | 0.9; 1.8 | 0.9; 1.4 | 5 |
| Links between servers | 0.8; 1.7 | 1.0; 1.5 | 5 |
| The servers' work on the store, and checkpoints | 2.8; 5.8 | Each under 0.05 cores, in those 14 s | |
| The generator's sessions | 7.5; 14.7 | 9.7; 13.8 | 4 |
| Its hashing and uploads | 4.8; 9.4 | 4.4; 6.3 | 2.5 |

The generator's 16 threads no longer sleep: they run for 60% of the time, and wait for a processor for the rest. Yet about 6 cores are idle or wait for the disk. The beats may bunch the work, which is not traced. A worker still waits 137 to 150 ms for its thread.

**With `--empty` a loss is not ruled out.** This build saved 1.73 to 1.87 million a second, where [a34b264f had saved 2.10 to 2.21](in-turn-with-73338cdf.md#the-farm-on-one-machine) on another machine. The two have not run in turn.

While `scripts/bench-size 100 --empty` filled ab3137f8, 24,498 calls failed. Their error was not kept, so it is only a guess that its servers had no more room.
