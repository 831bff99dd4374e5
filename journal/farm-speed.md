# The farm's first round of speed work

All runs: `deputy up DIR --shards 8 --mounts 0 --rtt-us 500`, three replicas, fsync and TLS on, on one otherwise idle 32-core
virtual machine that also makes the load. Each figure is **one run**. None had a wrong answer or an error, and in each the
servers counted exactly the changes that syncs had confirmed. Runs of 12 s scattered by a quarter, so small differences mean nothing.

| `bench farm --sessions 4000` | saved/s | sync p50 / p99 / p99.9, ms | CPU per change, µs: load, servers | wire bytes |
|---|---|---|---|---|
| first version (9bdb540), 60 s | 1,796,000 | 42 / 197 / 266 | 6.5, 8.8 | 72 |
| with the changes below, 60 s | 2,012,000 | 87 / 209 / 256 | 5.4, 7.9 | 67 |
| the same, 12 s, `--scratch-percent 0` | 2,810,000 | 352 / 885 / 991 | 3.8, 5.8 | 69 |
| 12 s, four settings, on a host that withheld a fifth of the CPU | 992,000 to 1,334,000 | 95-166 / 203-385 / 307-512 | 5.9-9.0, 9.0-12.8 | 79-81 |

The second run began at 1.3 to 1.9 million a second and held 2.1 to 2.4 in its last half minute. Five minutes have not been run.

**Problem.** At a few hundred changes a second for each session, half the time of the clients and of the servers was in the kernel.
Each change in a scratch directory became a batch of its own, and each shard's renewal a packet of its own.

**Kept.**
- All of a client's renewals fall on one beat, and a steady trickle of changes leaves with them. The first form of this took 200 sessions at 500 changes a second
  from 10,257 socket writes a second to about 4,000 (a busy machine, but these are counts). Making *every* batch wait was wrong: see bugs.md.
- A prefix that was granted in one shared directory is tried in the others: 0.0278 questions a change became 0.0257.
- A session that is not sending bulk gets only its share of the credit. Before, each idle one could send 65,536 records at once.
- A greeting that times out leaves an unused session, which expires 45 s later. After 4,000 sessions had connected at once, 161 evictions
  showed up in the next benchmark, with no client aware of any. The expiry of a session that never wrote is no longer counted. The cause is inferred, not traced.

**Tried, and not kept,** since nothing stood out from the scatter: two entries in flight instead of four, keeping prefixes for
10 s instead of 2, an allocator that never returns memory, 10 load threads instead of 16.

**What limits it now.** In the steady state the machine is 17% idle, the load generator takes 35% and the shards 28%; sockets on the servers
take 9%. The top of the profile is `memmove` (6.6%), and searching directory leaves (`Leaf::search`, `memcmp`, `partition_point`: 10%). That looks like
cache misses: 4,000 sessions take turns, so each finds its directories cold, four times over with the replicas. Five million
needs both sides to cost half as much.

## The other benchmarks, on the same machine

- `replay`: 10,000,000 changes saved 2.7 s after the restart, with servers peaking at 2.0 GB (10.5 s on a machine with a load of 125). With 5% of the clients dead
  and a second crash: 9,500,000 in 3.0 s.
- A server killed under `farm --rate 250` (0.97 million a second, not the peak): the longest sync took 311 ms, and no second fell below 900,000.
- `shared --sessions 4000`, 6 s, on the host that withheld CPU: **359,000 a second, short of 500,000.** Prefixed: 324,000, p99 85 ms; random: 35,000, p99 120 ms,
  0.55 round trips a change. One directory is one shard's thread.
- 64 neighbours: 752,000 a second together, 1,061,000 apart on one shard, 3,431,000 apart on eight. The worst-off writer kept **0.38** and
  0.10 of its rate, **short of half**, with far fewer than one round trip in 100. The trials last 2 s, and a writer's first four names each wait for a round trip
  behind the others' bulk.
