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

# Then less work for each change

The machine had a load of 75 to 140 throughout, and one binary's CPU for a change varied fivefold from run to run. So these were judged by
**shares of a profile** (one run each, three or four seconds of samples), and by pairs of runs made at the same time. No rate here says anything about a quiet machine.

**Names.** Shares of the shard's thread in `bench shared --sessions 4000`:

| | `memcmp` | finding the leaf | within the leaf | the map of ranges |
|---|---|---|---|---|
| before | 19.3% | 15.7% | 7.2% | 6.1% |
| first eight bytes as an integer, kept beside each leaf's pointer; counting within the leaf (5c13a1b) | 6.3% | 7.3% | 14.3% | 9.6% |
| touching the leaf's lines and then bisecting (fea2ce5) | 3.9% | 7.2% | 9.6% | 8.1% |

Counting was meant to overlap the cache misses. But it reads every entry twice when all the names in a leaf begin alike, as one job's do.
In a pair of runs the first form took the servers from 6.2 to 5.2 µs a change; in another, the second form took them from 6.3 to 5.6.

**Also kept.**
- The client's nodes are boxed, and consecutive numbers hash side by side. From one farm profile to two later ones, inserting a node went from 5.1% of the
  load generator to 1.2% or less, and `write_out` from 5.3% to between 1.1% and 2.0%.
- `Arc::make_mut` took a locked instruction, six times for a create; `triomphe` takes none. A change's effects are made one at a time, not copied
  as a list four times. Neither was measured by itself.

With all of it, CPU for a change in `bench farm` (µs; load generator, then servers):

| pair | before | after |
|---|---|---|
| 4,000 sessions, without fea2ce5 | 13.9, 32.9 | 11.5, 28.5 |
| 4,000 sessions | 8.1, 21.1 | 7.8, 20.8 |
| 400 sessions | 5.1, 22.2 | 4.5, 21.9 |
| 400 sessions | 5.0, 21.0 | 4.6, 20.2 |

That is 4 to 17% for the clients and 1 to 13% for the servers, at under 170,000 changes a second, where costs that don't grow with the rate dominate. It is far from half.

**Tried, and not kept.**
- Fat LTO with one codegen unit: stopped when the last step alone had taken over three minutes of CPU. Its speed is unknown.
- Sizing the buffer for messages to a peer in advance (it is in the second pair above): those threads' share stayed at 6%.

**Open: zeroing pages** is 10 to 16% of both profiles. The allocator already asks for huge pages, and returns idle ones after a second. It seems that a thread
with short-lived buffers then has 2 MB zeroed for a few kilobytes: half the time of the threads that send to peers goes there. With `MIMALLOC_PURGE_DELAY=-1` the load
generator's share was 4.8% in one run, but a delay of 10 s gave no lower cost in another, and the first round saw no gain either. It needs a quiet machine.
