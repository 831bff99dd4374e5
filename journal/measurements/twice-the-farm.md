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
