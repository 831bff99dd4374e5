# Leaving a home that is silent or slow

**Problem.** [Home servers](home-servers.md) put a third party between a mount and its leaders, and that made three things worse. A hung home earned its mounts 1.2 s, so two dead holders in turn cost a reader 5.7 s.
A mount that had become far away was evicted before it could leave such a home. And a server that was only slow kept its mounts for good, and its leads too unless it was short of processor time.

Readers' waits are from the simulator, and the times to leave a home are by count.

## The time that a silent home earns

Two dead holders take 4.6 s with their evictions, so the home can earn at most 0.4 s. A holder then has 2.6 s, and must fit the change of homes into that.

| A holder that | Left its home in | Now | By |
|---|---|---|---|
| is idle | 1.65 s | 1.65 s | |
| waits for a query | 1.65 s | 0.75 s | A query is the cue for one ping. Only renewals and batches were |
| wakes from a pause | its pause and 0.75 s | its pause and 0.1 s | It pings at once, if it has heard nothing for 1.5 s |
| is 1.4 s away | 4.5 s, and 7 s with real handshakes | 2.2 s | [Below](#far-mounts) |

Two dead holders beside a hung home now fit in the 5 s. **The price** is paid by a holder that stops just after the hang, before it has found that out. It has 2.6 s for both, where it had 3.4.
One that stops 0.7 s after the hang survives a pause of 1.5 s, and not one of 2 s. By count, the worst moment leaves 0.85 s. No shard can tell it from a dead one, so [at this speed](#what-both-bounds-would-take) the two bounds can't both hold. The reader's is the promise.

**So the goal that no healthy mount has less patience is missed,** in clusters of six servers or more. Without a home, the hang of a server that leads none of a mount's shards cost it nothing, and a leader's hang earned it 1.5 s more.
A hang alone still evicts nobody, and nor does a pause of 2 s alone. Only the two together do. In 90 simulated runs for each length, with the pause up to 1.6 s after the hang, one of 1 s evicted nobody. One of 1.2 s did once, and one of 1.4 s five times.

## What both bounds would take

**Both hold only if every holder answers a recall within 0.4 s, although its home has hung.** No rule in the shards gets round that:

1. Let the home hang as the recall is sent, and let a running holder need the time *F* to answer by another way.
2. Take two runs in which the holder stops just before *F*. In one it is dead, and in the other it pauses for just under 2.2 s. Every server sees the same in both until *F* + 2.2 s. It must keep its session in the second, so it keeps it in the first.
3. The reader's path names the next holder's directory only then. That one stops just as it is asked, and gets 2.2 s for the same reason.
4. With 0.1 s for each eviction, the reader has waited *F* + 4.6 s. That is at most 5 s only if *F* is at most 0.4 s.

*F* is now 0.75 s for a mount that awaits a reply, and up to 1.65 s for an idle one. A mount learns nothing but through its connections. With one, it must take 0.4 s of silence for a hang, so a working home must be heard well within that time.
An earlier guess, that the bounds exclude each other outright, was wrong.

| Option | |
|---|---|
| More time for the first holder | Two dead holders then cost 5.85 s |
| The same, taken from the second holder | A healthy mount is then evicted for another's death, and the shards would have to share a budget for each call |
| Ping after 0.15 s of silence, and leave 0.25 s later | Built in 1469814e, behind `DEPUTY_EAGER`, for mounts with unsaved work. Reverted |
| An idle connection to the standby, by which the leader's server tells a recalled holder to move | Not built. It sends nothing until a recall meets a silent trunk, so it is the one to try. It takes new messages, and doubles the connections |

**The pings work.** In the simulator a holder stopped at nine moments from 0.15 to 1.75 s after the hang, at ten phases of its renewals. The other 21 scenarios with homes passed too, with that of two dead holders. No seeds were run.

| | Today | With the pings |
|---|---|---|
| Evicted, of 90, by a pause of 1.0; 1.2; 1.4; 1.6; 1.8; 1.99 s | 0; 1; 5; 13; 24; 32 | None |
| `bench-collapse packets-12`: a worker's packets a second, where the goal is 40 | 40.1; 38.6 | 40.6; 40.4 |
| `squeeze`, at 200 changes a second: the same | 25.2; 26.4 | 28.8; 28.2 |
| `squeeze`: the lowest rate. Each was back at once, with no eviction | 54%; 52% | 54%; 45% |

The last three rows are seeds 1 and 2, each on eight cores of its own. **The pings still lost,** for two reasons, both by reading:

- They cure only a part. An idle mount can make a change under its lease after the hang, and stop then. Locks and claims are lost in an eviction too. So every mount that holds a right to write would have to ping, over six times a second. For 20,000 idle mounts that is 130,000 pings a second, where their renewals are 22,000.
- A home that stalls for 0.25 to 0.4 s loses those mounts together, and each greets all its shards and sends its batches again. TCP needs over 0.2 s to repeat one lost ping. A full-size farm runs its servers near their limit, and [such moves have fed an overload before](#far-mounts). That was not tried at size.

So a rare loss that takes two faults, and is reported, would be traded for a risk in every overload.

## The reader's own home

The test that had shown 5.7 s had a reader with the same home, which nobody had noticed. That reader takes 0.75 s to leave, and then two dead holders make it 5.3 s.
It would have to leave in 0.4 s. That is less than a lost ping and a busy server's queue, and each needless move is a hello for every shard. It was not built.

## Far mounts

| Option | |
|---|---|
| More time from the shard | The cap of one recall timeout is less than they need |
| Going over to the direct path | The change itself takes three round trips, in which no recall is answered |
| **Pinging the home and the standby five times a second** | Chosen. The connection is there, and silence shows after half a round trip |

**The first version fed an overload.** It took three pings of over 0.25 s for distance, and after a power cut queues are as long. It also let any starved mount dial its standby, and sent mounts back to a first choice that they had just left.
In one run of `scripts/bench-collapse power` on 32 cores, the farm then stayed under half of its rate for the 20 s that were measured. Without those changes it was back in 4 s. Which of them did that was not traced, so all were narrowed.
Distance must now be steady within 3%, and a mount goes back early only if its home says that it knows no leader.

Another wrong guess was that two answers from the standby, 0.4 s apart, show a silent home. A mount that paused between them left a good one. They must now come without a gap.

With `DEPUTY_HOME=yes`, five older scenarios of far holders failed before. [What is left](home-servers.md#what-is-left) has today's count.

## Slow servers

Every worker uses every scratch directory, so one slow leader slows the whole farm. The balancer knew only each server's share of its processors. A server with 50 ms more delay looked well.

| Option | |
|---|---|
| A server times its own trunks | A slow one can't tell itself from a slow network |
| Each bulletin has all of its sender's round trips | That grows as the cube of the servers |
| **Each home names the trunks that are far slower than its others, and most homes must agree** | Chosen. The list is nearly always empty |

With 25 ms more each way, each of six servers has lost its mounts and its leads within 5 s. On 32 cores, `scripts/bench-collapse choke` halves the packets that one of 16 servers can carry.
The farm stayed at 90% of its rate before, and now was back at 96% in 2 s. That is one run each, of the first version.

**A slow disk** shows in no round trip. A leader applies no entry before its own disk has it, and gave way only after a stall of 3 s. It now tells the balancer when most of its syncs take 0.1 s or more, and three times its followers'.
A plain transfer would not do, since the lead goes back to the preferred server unless its syncs take a second. The first try went by the quickest of four writes, and never fired: writes that share a sync seem to take no time.
With syncs of 0.45 s the lead has moved after 5 to 8 s, which misses the goal of 5: three syncs must show it, and the new placement needs more.

Load can make a server slow, and follows its mounts and leads. So at most one server in eight sends its mounts away in a minute, and one in four loses its leads in ten.
By reading, the second limit has a gap. The balancer keeps that count in memory, and moves with the first shard's lead. So it forgets a slow server that led that shard, and disks that lag in turn can pass the lead round every few seconds. The cure is to put each server's record into the reports.

## A home that has been removed

A mount stopped using it within a second, but kept the connection for as long as that server ran. Each reply counted as a use, and a home that reaches no leader refers its mounts twice a second. Referrals no longer count.

## After a restart of all servers

The first server that was up got most mounts, and kept them for 10 to 20 s. Each then greeted all its shards again. A mount now tries its first choice every second while its home knows no leader.
On four cores, with 1,500 workers, 8 servers and 24 shards, the farm saved about 85% of its rate from 7 to 19 s after the restart, and a third before this and the changes above. That is one run each, with the cores full.
