# The farm's speed

Three rounds, oldest first. [PERFORMANCE.md](../../docs/PERFORMANCE.md) has the final figures.

# First, fewer messages

All runs: `deputy up DIR --shards 8 --mounts 0 --rtt-us 500`, three replicas, fsync and TLS on, on one otherwise idle 32-core
virtual machine that also makes the load. Each figure is **one run**. None had a wrong answer or an error, and in each the
servers counted exactly the changes that syncs had confirmed. Runs of 12 s scattered by a quarter, so small differences mean nothing.

| `bench farm --sessions 4000` | saved/s | sync p50 / p99 / p99.9, ms | CPU per change, µs: load, servers | wire bytes |
|---|---|---|---|---|
| first version (9bdb540), 60 s | 1,796,000 | 42 / 197 / 266 | 6.5, 8.8 | 72 |
| with the changes below, 60 s | 2,012,000 | 87 / 209 / 256 | 5.4, 7.9 | 67 |
| the same, 12 s, `--scratch-percent 0` | 2,810,000 | 352 / 885 / 991 | 3.8, 5.8 | 69 |
| 12 s, four settings, on a host that withheld a fifth of the CPU | 992,000 to 1,334,000 | 95-166 / 203-385 / 307-512 | 5.9-9.0, 9.0-12.8 | 79-81 |

The second run began at 1.3 to 1.9 million a second and held 2.1 to 2.4 in its last half minute.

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

# Then memory, on a quiet machine

`scripts/bench-case farm --sessions 4000`, 25 to 35 s. Two runs of one binary differed by up to a tenth, so only the larger steps are sure.

| | saved/s | CPU per change, µs: load, servers | questions per change |
|---|---|---|---|
| after the second series of changes | 2,163,000; 2,164,000 | 4.8 to 5.0, 7.5 to 7.7 | 0.025 |
| the allocator never returns memory | 2,450,000 | 4.5, 6.6 | 0.025 |
| it waits 30 s; a leaf is one allocation; checkpoints are encoded in place | 2,526,000 | 4.3, 6.4 | 0.024 |
| a prefix stays in a directory while it is in use in others | 2,962,000; 2,904,000 | 3.7, 5.5 | 0.021 |

- **Zeroing pages** was the largest step. The first series had tried it, and missed it in the noise of a busy machine. The price is that a server's
  resident memory falls half a minute after its use does. Mounts do the opposite ([core-placement.md](../decisions/kernel/core-placement.md)).
- **Checkpoints** went from 8.3% of the machine to 3.7%. They had cloned each inode into a list before encoding it.
- **Leaves.** Annotating the search put 16% of it on one miss and 30% on a second that depended on the first. One allocation removes one of them, and
  yet the search's share did not move (6.1%). It is kept for the memory that it saves; we expected more.
- **Prefixes.** A question costs far more than its messages: the session stops, and finds its directories cold when it goes on. The price is that a
  scratch directory may take 20 s, not 2, to be delegated whole again, if the job that used it still runs.
- **One search of the ranges for a batch,** not for each record, took `bench shared` on one shard from 560,000 and 580,000 to 674,000 and 709,000.
  On eight shards it had **missed** before these changes: 488,000, and the worst-off neighbour kept 0.46. One run midway gave 565,000, more than the final 529,000.

**Tried, and not kept.** Neither was a trade-off, so neither is in the history.
- Cutting a learnt prefix before a rising number (`job7-` for `job7-10`): 0.0208 questions a change against 0.0206. Names of the previous job already teach the shorter one.
- One checkpoint syncing at a time on each disk. With 200,000-file trees, checkpoints reach a gigabyte, and the rate halves for 10 to 20 s while they are
  written. It still did (2.34 million over 60 s, with a dip to 1.0). In the dips the disk took 3 to 5 ms for a write, not 0.5, at a *lower* throughput.
  Compressing checkpoints is the next thing to try.

**Why not five million.** The machine is 10% idle. The load takes 36%, the 24 replicas' threads 31%, servers' sockets 10%, logs and checkpoints 8%.
No function has over 7%. With its disks in memory the cluster reached 3.17 million, and after one of three servers was killed, about 3.5. Before these changes, sixteen sessions with no
scratch directories cost 5.5 µs a change in all, against 12.6 for the farm (9.4 after it). We put the difference down to cold caches, and the one create in 80 whose random name must ask first. Five million allows
6.4 µs. Two designs could get there, and neither is built: a third replica that logs but does not apply, and followers that take the leader's word for its checks.
