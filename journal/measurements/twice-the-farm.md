# Twice the farm on the same servers

## The questions

One machine can't hold 3,900 whole jobs, and has neither the packets' cost nor a store on many machines. The only table at full size is [c956becc's](where-the-time-goes.md#the-full-size-c956becc), whose job did not end.

1. With no cap on the rate, where does the time of whole jobs on 16 servers go, and how far is that from the limit that those machines' round trip and `fdatasync` set?
2. Why are the last workers last?
3. Which of the cures that shortened waits on one machine still gain where packets are dear?
4. What does the changed build make, in turn with the old one on the same machines?

    scripts/bench-machines load NAME START --files 200000 --seconds 1500 --threads 5    # on each client machine
    scripts/machine-load record                                                         # on every machine

There were 16 servers of 8 cores with 40 shards, 39 generators of 6 cores with 100 workers each, and 42 MinIO nodes. The machines are virtual. Their packets pass through tunnels that use their own cores, their processors differ by up to a factor of two, and their hosts withheld up to half of those.
Workers are out of step, as in a real farm: each first job is cut short, and the phases are those of each worker's first whole job, from its own start.

## Before: d7f885f4

It is one run, with store nodes of 2 cores. **It saved 3.06 million changes a second,** and 2.5 to 3.7 million in each minute. No answer was wrong, no call failed, and nobody was evicted.

| Those machines, median, ms | Idle | Under the farm |
|---|---|---|
| A round trip from a client to a server | 2.2 | 4.2 |
| A round trip between servers | 2.2 | 6.4 |
| `fdatasync` of 16 KB | 0.55 | 0.6 |

**The limit is about 12 million a second, or 180 s for a whole job where this took 634 s.** A worker is one thread that waits for a name once in 63 changes. That takes two round trips, 4.4 ms, which would allow 55 million. The generators' 234 cores allow 12 million at 20 µs for a change, and the servers' 128 allow 47 million at their floor of 2.7 µs. The store is no part of the product, but these nodes take about 100 MB/s each, which allows only 7 million.
A sync's limit is two round trips and two commits, 10 ms, and an upload.

| Phase | Half had ended, s | 90% | Workers that ended it | The first 90%'s mean time in it, s | Of which waiting for |
|---|---|---|---|---|---|
| Unpack | 324 | 417 | 3,886 | 319 | **Shared names 72%,** writes 26%, other names 2% |
| First sync | 325 | 420 | 3,886 | 1.4 | The sync 60%, the benchmark's inspector the rest |
| Build | 412 | 566 | 3,777 | 88 | **Shared names 97%** |
| Remove | 633 | 1,037 | 3,554 | 244 | **Shared names 98%** |
| Last sync | 634 | 1,038 | 3,554 | 0.9 | The sync |

No phase has a last worker, since the run ended first.

| Calls that had to wait | Number | Typical | Slowest 1% | Share of the workers' time |
|---|---|---|---|---|
| A name in a shared directory | 72,930,000 | 45 ms | 0.35 s | 82% |
| `write` | 2,617,000 | 178 ms | 1.6 s | 15%: the index 9, others' uploads 2, its own 2, its shard 1 |
| Any other name | 289,000 | 139 ms | 1.6 s | 1.3% |
| `syncfs` | 23,000 | 0.87 s | 3.0 s | 0.6% |

| The median machine, in the second half (the highest) | Server | Generator | Store |
|---|---|---|---|
| Cores computing | 2.2 (3.3) | 1.3 (1.7) | 0.3 (0.5) |
| In the kernel | 2.2 (2.6) | 0.9 (1.1) | 0.4 (0.7) |
| Withheld by the host | 0.2 (3.4) | 0.2 (1.6) | 0.0 (0.4) |
| Idle | 2.5 | 3.6 | 1.2 |
| Cores of the tunnel's one thread | 0.7 (0.8) | 0.3 | 0.1 |
| MB in, a second | 56 (73) | 2 | 44 (55) |

**Why the last were last.** The median worker made 797 changes a second, the slowest 1% under 312, and 346 had no whole job in 1,500 s.

- The eight slowest all spent 64 to 72% of their time in writes. One store node had lost 40% of its processors to its host, and had none idle from the fourth minute on. Its disk was full from second 817. The jobs on its shard then stood nearly still, and by the end that shard had 41 million inodes where the others had 12.
- The slowest tenth as a whole spent 74% of their time on names. They took 535 s to remove a tree that took the others 244, which involves no store. Each mount keeps one home server, and two of the servers had lost up to half of their processors. That is the likely cause, but the report does not name a worker's home.

So the 27 workers of [the run with a cap](the-farm-through-failures.md#the-whole-run-c3ce021d) needed no bug: one slow machine is enough.

### What the workers wait behind

Two runs of a minute, with trees of 10,000 files, had timers in the servers. The second also had five cures that had shortened waits on one machine: grants that pass the verdict, one log writer, marked syncs, longer-kept names, and syncs that skip the index.

| | Without | With the five |
|---|---|---|
| Million a second, in the last 30 s | 2.91 | 3.07 |
| A name: median; mean, ms | 53; 71 | 34; 60 |
| A sync: median; slowest 1%, s | 0.68; 1.4 | 0.85; 2.9 |

**They gained almost nothing, and that changed the plan.** The farm is a closed loop, so its workers all end up queueing at whatever is full.

1. **One shard's thread was full.** It was not the busiest directory's. It had a tenth of the names, on a slow machine, and an early grant waited 98 ms there, and under 2 ms on eight other servers. A name cost its leader about 45 µs.
2. **Each server's tunnel was nearly full,** at about 50,000 packets a second in and out. Round trips between servers took 8 ms, so a commit took 13 where the disk took 0.7.
3. **Most messages were not names.** For 50,000 names a second the cluster carried 226,000 routine renewals, 102,000 notes between shards, 58,000 batches and 48,000 appends.
4. **The balancer's orders to move leaders were often not carried out.** That was [a bug](../bugs/replication/roll-call-never-ends.md).

## Halfway

A build with the first form of each cure ran for 90 s with trees of 200,000 files, on the same machines. It saved 3.97 million a second in the last 45 s, where d7f885f4 had saved 2.65 in the same seconds of its run.
No thread was full any more. Names had fallen to 59% of the workers' time, and writes had risen to 32%, two thirds of it for the index and for others' uploads. Round trips between servers had risen to 14 ms, which led to [longer pauses](../decisions/shards/pauses-by-the-round-trip.md).

## After

These were other machines of the same kinds, but the store's nodes had 4 cores. Idle, a round trip took 2.5 ms and `fdatasync` 0.56, so the limits are as before. No answer was wrong, no call failed, and nobody was evicted, in any run that reported.

### In turn, for two minutes each

The trees had 10,000 files, so that every phase of the job is in each minute. The first two runs of the new build had the code of 7fb107b9. The third had that of 7ecb63ad, but for its mend of tickets and its fixes of jobs.

| | d7f885f4 | The new build |
|---|---|---|
| Million a second, in the whole run | 3.29; 3.13; 2.94 | 4.5; 4.49; 4.88 |
| In its second minute | 3.76; 3.45; 3.52 | Unknown; 5.14; **5.83** |
| A shared name, median, ms | 44; 45; 44 | 27; 27; 26 |
| `syncfs`, median, s | 0.45; 0.48; 0.47 | 0.38; 0.44; 0.36 |
| Its slowest 1% | 1.2; 1.5; 1.3 | 1.3; 1.2; 0.93 |
| Servers' µs for a change | 13.0; 13.6; 13.8 | 9.4; 9.5; 9.0 |
| Round trip between servers, ms | 11.4; 11.6; not read | 8.8; 9.8; 10.4 |

**That is 1.4 to 1.6 times the rate, where the goal was twice.** In the new build's first run only six of the 39 generators had reported 16 s after the end, when the next run ended them. Its rate is the servers' count, and its waits are those of five generators. One store node was waiting for its disk then, which may be why, but that is not traced.
The third run differs from the second mainly in [marking fewer batches](../../docs/design/leases.md#renewals). One run can't tell that gain from chance.

### Whole jobs

It is one run of 900 s, of that third build. **It saved 3.87 million a second,** against 3.06 before, but far less evenly: 5.0 to 5.3 million in many spans of ten seconds, and 1.5 in the worst. **The store gave out,** so this shows less of the servers than we wanted.

| Phase | Half had ended, s | 90% | Workers that ended it | Mean time of the first 90%, or of those, s | Of which waiting for |
|---|---|---|---|---|---|
| Unpack | 247 | 369 | 3,746 | 245 | Shared names 50%, writes 36%, other names 12% |
| First sync | 249 | 370 | 3,746 | 1.6 | The sync 68% |
| Build | 420 | Never | 3,466 | 157 | **Writes 62%,** shared names 34% |
| Remove | 581 | Never | 2,894 | 146 | Shared names 93% |
| Last sync | 582 | Never | 2,894 | 0.8 | The sync |

| Calls that had to wait | Number | Typical | Slowest 1% | Share of the workers' time |
|---|---|---|---|---|
| A name in a shared directory | 55,190,000 | 25 ms | 0.19 s | 57% |
| `write` | 1,835,000 | 315 ms | 3.8 s | 32%: its own upload 11, its shard 11, the index 9 |
| Any other name | 643,000 | 154 ms | 3.3 s | 8% |
| `syncfs` | 19,000 | 0.66 s | 4.1 s | 0.5% |

The median server had 2.0 cores computing, 2.1 in the kernel, 0.8 withheld and 2.5 idle. Half of the whole jobs took 582 s, which is 3.2 times the limit.

**What the dips were.**

- **Seconds 180 to 220, and 450 to 480:** writes waited for the index, for 30 to 50% of the workers' time. Shard 0 changed leaders in both, and nine times in all. Two of its three servers were losing up to half of their processors, so the balancer moved it five times. Three more moves were of leaders that could not read the store. Each move starts a new balancer, which forgets who was slow and which shards have moved, so it gave 72 orders to move leaders or replicas.
- **Seconds 240 to 440:** the store's node for the progress records had no idle core, where it usually has three, and writes waited for their uploads. It recovered by itself. Mounts [list those records](../bugs/restores/listings-starve-a-cold-start.md) while their servers' stamps are late, which is the likely cause, but the requests were not captured.
- **From second 480:** the disks of at least seven store nodes filled, one after another. A job's packs all go to one node, and seven of the eight slowest workers spent 69 to 75% of their time in writes. Sparing busy shards sends the others up to a fifth more trees, which made that likelier.
- **At second 750 we killed the server that led shard 0.** The next five seconds had 87, 32, 88, 68 and 98% of the minute before, and the five after those 97% on average. The rate was varying by as much without it.

**Why the last were last:** those full store nodes, and one generator whose host withheld half of its processors. Only 28 of its 100 workers ended a whole job, against 60 to 89 on the others.

One more run of two minutes had 8b346117, which [keeps fewer found bytes](../bugs/contents/found-bytes-pile-up.md). It saved 4.5 to 5.1 million a second from second 30 to 80, and then about 2.1 to its end, with over half of the workers' time in waits for the index. The index's counters had started again, so shard 0 had changed leaders. The servers' logs were not fetched.
**So [the warm index](../decisions/contents/a-warm-index.md) has not ended that dip on many machines,** at least while many sources are new. Its roll calls and reads took 0.1 and 1.1 s then, and it put 21,000 questions off.

## What stands in the way

1. **Each server's path to the network.** Its tunnel is one thread, and takes 0.7 cores at every rate that we reached, since the farm speeds up until that is full. Round trips of 10 and 7 ms are then 17 of a name's 26. At 5.8 million a second a server takes 21,000 packets and 74 MB a second, and sends as much. Nearly half of those packets are a mount's, 1.6 for each name. Without a home a name would have one round trip, but each mount a connection to every server.
2. **The busiest directory's thread,** at 0.6 of a core and 32 µs for a name. It would be full at about 9 million. [Optimising with a profile](../decisions/shards/processor-time-for-a-change.md) would give a fifth more.
3. **With whole jobs, the store and a change of shard 0's leader.** The next run needs twice the disk on each store node, and the requests to the node of the progress records.
4. **Writes that wait for their shard,** for a tenth of the time with whole jobs. That is not traced.
