# The upkeep of crowds

**Problem.** `bench-collapse mounts-20000` saved 8 to 28% of what was offered, and `crowd` fell to 39%. In the plain farm, renewals were 57% of all requests.
[The earlier work](upkeep.md) had blamed leases, and proposed one for each mount. Counting showed that leases were the smaller part in all three cases.

Unless it says otherwise, each figure is from one run, and those for the start are from earlier runs.

| | Before | At 56226a59, on a quiet machine of 32 cores | Goal |
|---|---|---|---|
| `crowd`, the lowest rate | 39% | 86%, and back after 9 s. The newcomers' generators still did not report | 90%: **missed** |
| The same with 7,500 newcomers | Not run | 97%, and all reported | met |
| `mounts-20000` | 8 to 28% | 44%, and **one eviction** | 90%, and none: **missed** |
| A farm's worker: renewals a second | 61, beside 13 names (16 machines) | 44, beside 14.5 names (400 workers, 16 servers, 40 shards) | |

## Where the time went

An eighth of `mounts-20000` is 2,500 mounts on six servers with 32 shards. That met its goal on four cores, but used 3.8 of them, and 2.7 went on the threads of shards, logs and Raft's links.
**So the cost was commits.** Each mount's one change a second was a batch of its own, with two entries and an urgent renewal. No two shared anything, since a shard with 78 sessions is no crowd and has no beat.

These are from a machine that was busy with other work, so the counts say more than the times.

| 2,500 mounts, each second | Wake-ups of logs | Of shards | Of Raft's links | Servers' packets | Urgent renewals | Cores |
|---|---|---|---|---|---|---|
| The start | 13,900 | 34,800 | 32,400 | 38,000 | Not counted | 3.8 |
| Trickles, released by anybody's request | 7,600 | 22,500 | 22,500 | 29,000 | 519 | 3.3 |
| Released only by their own connection; a routine renewal before a first batch | 5,500 | 17,100 | 16,300 | 25,000 | 146 | 3.05 |

## What was done

- **Trickles.** A batch that is right behind its routine renewal waits with it, for the home's tick and then for the leader's heartbeat. A shard then makes two entries for each heartbeat, however many mounts trickle.
- **A mount with a home is steady as a whole.** Its first change to another shard waits for the next renewal too. Before, it took 0.1 s, an urgent renewal and a packet. Not timed by itself.
- **A crowd's urgent renewals are treated as routine,** by homes and leaders. That needs nothing of clients. Not timed by itself.
- **A busy mount renews when that is nearly due.** It had renewed all its leases with the first request after half the interval, and so twice as often as an idle mount. This is most of the last row of the first table.
- **Stamps.** A server has a new one each second, and wrote it to every connection in one turn of its worker. A newcomer in a crowd ends up connected to all five servers. That fits the dip of `crowd`: with trickles alone it still fell to 41%, though on a machine whose host withheld a fifth of its time.
- **A client's timers pass over shards that it has never greeted.** They walked all 256 about ten times. The generators took 7.3 cores before, and 4.1 now, for more changes.
- **Notices of a long queue, and pings.** See [below](#what-stands-in-the-way).

## Why it is safe

No lease changes. Each still waits for an entry or a round of heartbeats that began after its request came, and still runs from when the client sent that.

A kept trickle is a delay in the network. The leader has seen nothing of it. Any later request or disconnection on the same connection releases it first, and a leader that resigns drops it and tells its sender, who sends it again.
None is kept from a holder with a recall. A mount follows one with a mark as soon as a call, an unlock or a leader's request waits, or if it only looks like a trickle.

A stamp is kept only for a connection that has resumed no session and asked only for attributes and free space. Such a mount can write only after another answer, and the stamp goes in front of that.

## What it costs

- An unsynced change can reach the log up to 0.2 s later. With a home, a mount that trickles sends a first change to another shard after up to 0.9 s, and not 0.1 s.
- A busy mount has as little of its lease left as an idle one: at least 1.1 s, and not 1.5.
- A busy mount sends a mark for about one batch in ten, by count, which only looks like a trickle. Each has a trunk written at once.
- A mount of an earlier build sends no marks. A busy leader can keep its batch for up to 0.1 s if that comes just after its routine renewal.
- With over 50 urgent renewals a second on a shard, or 320 at a home, a call that waits for a lease can wait 0.1 s longer at each.

## What lost, or was not built

| | Why not |
|---|---|
| One lease for each mount, or one message for a home's renewals | In the farm, the functions that handle renewals take 0.7% of the servers' processor time. Decoding and copying are not in that figure. Renewals leave in packets that go anyway, and each shard must prove after the request in any case. It would need a format |
| A longer beat for all requests | A query would wait 64 to 128 ms, so that batches which nobody waits for could share |
| A new mount waits twice as long after each silent server (198ec1e5, reverted in 828df2cb) | It would spare a crowd up to four handshakes in five. But a cluster's first mount then took over 4 s to find the one server that it reaches, and reported less often that it was stranded. Its gain was not measured |
| Stamps that wait for every mount | An idle writer would take an old copy of the store for the right one for 0.9 s longer |
| No lease for a mount that holds nothing | It would help only the benchmark. A real mount holds the root |

## Wrong guesses

- **That it was enough for servers to treat urgent renewals as routine.** A home then keeps them for 0.2 s, and their senders take that for a long round trip. So they went on sending urgent ones, and no trickles.
- **That few clients would be told of a long queue if those that had renewed within 0.4 s were left out.** It was 68,000 notices a second, as before.

## What stands in the way

**`mounts-20000`** was still in its loop at 56226a59, with the cores 91% busy. The threads of two shards that have all 20,000 sessions ran for a fifth of the time, and waited for a core for most of the rest.
Each second had 93,000 urgent renewals, 68,000 notices of long queues and 20,000 pings, for 9,100 batches. Its eviction was not traced, since the logs were not kept. Earlier builds had none in three runs.

Three mends followed. Renewals through a home stay routine up to a round trip of 0.75 s. A leader tells of its queue only those who have missed a renewal, or have a recall. A mount whose pings show no distance sends them every 8 s.
They were not timed apart. With them, 6,000 mounts on six servers and four cores saved 100, 73 and 98% of their offer, where d7f885f4 saved 63, 31 and 36%.
Those ran in turn, with seeds 1 to 3, on a machine that was busy with other work, and the later build has the day's other gains too. Nobody was evicted.
At its full size the case then [saved 94%](../../measurements/pushing-the-farm.md), with a dip to 83% and no eviction.

By count, 32 servers with 256 shards have about 130,000 wake-ups a second with no client at all, half of them for 7,424 spares that poll their leaders. Measuring and reporting room for all 8,192 replicas took 1.4 cores more.
That upkeep grows as servers times shards. On a host that withheld half of its processor time, this cluster did not form within 90 s.

**`crowd`** dips while the handshakes last. Each newcomer tries the next server after 0.3 s, and each generator has one thread for 3,000 of them. Afterwards the first shard's server spends a third of a core on their renewals.
