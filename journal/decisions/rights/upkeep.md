# Upkeep that follows the work

**Problem.** Nine servers with 32 shards took 12 to 19 cores for 2,000 clients that made one change a second each, and as much when those did nothing.
By thread, nearly all of it was waking: 20 to 70 µs for each turn of a shard, a link or a log.

| With | Servers' cores | Segments a second | Of which |
|---|---|---|---|
| No client | 2.2 | 11,200 | 192 spares, each ticking 20 times a second and polling four servers twice; capacity reports to every server and shard every 50 ms |
| 300 idle clients | 3.6 | 47,700 | Each renewal made a log entry, with three syncs |

Those two are from a shared machine. These are from a quiet one with 32 cores, by `scripts/bench-upkeep`, three runs each in turn:

| 2,000 clients | Cores before (6bde9203) | After | Segments a second before | After |
|---|---|---|---|---|
| None yet (six runs) | 1.17 to 1.42 | 0.47 to 0.56 | 11,500 | 3,560 |
| One change a second | 18.9, 15.5, 13.7 | 5.4, 5.7, 5.6 | 220,000 | 48,700 |
| The same over the whole 40 s, with the greetings | 19.0, 16.0, 14.0 | 6.3, 6.4, 6.5 | | |
| Idle | 15.0, 17.3, 16.3 | 0.78, 0.76, 0.83 | 215,000 | 15,100 |

[Later work](upkeep-of-crowds.md) is about crowds.

The first row is the gain of dormant spares and rarer reports alone. The other steps were not timed apart.

## What was done

- **Quiet sessions.** Only [those that hold nothing](#a-right-keeps-its-lease) go quiet. They keep their connections.
- **One sentry.** A wholly silent mount would miss that its leader had hung, and the next would evict it. The sentry also lets mounts that die together still cost one timeout in all.
- **Routine renewals ride the heartbeats,** or any entry. They wait up to 100 ms.
- **Renewals share a packet** with those for the same server, and with any request once they are half due.
- **Idle links beat every 20 s,** not 2. By count, 18,000 connections made 36,000 segments a second.
- **Timers instead of walks.** A tick judges only holders with recalls. A split directory lists each session's names.

**What it costs.** A cut between a quiet mount and one server is found only by the next call.
A stalled disk under an idle shard is found only by the next change.

## A right keeps its lease

At first a session went quiet with its rights (d53df165). That broke a promise: with all servers stopped, reading ten cached files that had been left alone for 7 s waited out the outage. It now takes 10 ms.

| Rule | Segments a second for an idle mount with rights on 31 shards of nine servers | |
|---|---|---|
| Every session renews, by a log entry | About 175 | |
| Go quiet with the rights | Too few to see; an idle client of the benchmark makes 8 | The first call takes a round trip, and waits for a shard that is down |
| Give the rights up first | Not built | Keeps only the promise's letter: that call waits too, and the cache is gone |
| **Go quiet only with none** | About 75 | Upkeep grows with the shards on which a mount holds something |

Those are single runs with twelve mounts on a shared machine. The benchmark's idle clients hold nothing. With 200 clients it went from 5,101 segments a second to 5,127 when idle, and from 9,262 to 9,775 with one change a second.

## One answer for each server

On separate machines, packets are what fills a server. Renewals came in one, but each shard's answer left alone and drew its own acknowledgement. The connection now holds them until the last, for no longer than a routine renewal may wait.
With two shards on each server, a worker of the farm got 21.6 packets a second in place of 22.6 (one run each, 200 sessions, a shared machine). That is within the noise, though a trace shows the answers leaving together.
The floor is a renewal and an acknowledgement for each server every 0.9 s. Less takes a longer lease, and so a longer wait behind a dead holder.

## One lease for each server: not built

A core for each server could answer renewals without waking any shard, but only from a proof of leadership that is already *past*, less its age. That age is by the server's clock.
Today a leader whose clock stops, as in a suspended virtual machine, is safe, since its proof begins after the request. With past proofs it would wake and give two seconds of stale answers.
If each shard must prove after the request, each is woken anyway, and the lease is one in its packet only. So `liveness` still runs once for each leader.

Little is left to gain: 2,000 idle clients cost 0.3 cores. The rest of the trickle is 2.4 ms a change, for two or three commits that few changes share.
Raft's heartbeats stay at ten a second for each shard, about 2,600 of the 3,560 segments by count. Fewer would slow elections.

## Wrong guesses

- **That a quiet client could vouch for the network afterwards.** Its word may itself have waited out a blackout, and a healthy holder would then go at once. So the leader hails witnesses at the time, when a connected session is overdue and nobody else speaks.
- **That holding a renewal for 100 ms changes nothing.** If a cut began just then, the client had no packet under way, so it did not dial afresh, and a cut of 1.99 s evicted it. It now sends one more after 200 ms.
- **That spares need to hear only of leaders.** An override asks them for the members too.

## A dead holder and several elections

[That miss](../../bugs/replication/reader-waits-through-elections.md) stays. Silence could outlast an election only where a server that kept running heard others, and not this mount. With one shard, as in that case, a mount renews with the leader alone.
With more, a sentry's silence is such evidence only about that other server's route, and a mount that has lost just that route is healthy.
