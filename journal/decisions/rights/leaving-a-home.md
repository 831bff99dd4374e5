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
One that stops 0.7 s after the hang survives a pause of 1.5 s, and not one of 2 s. By count, the worst moment leaves 0.85 s. No shard can tell it from a dead one, so the two bounds can't both hold. The reader's is the promise.

**So the goal that no healthy mount has less patience is missed,** in clusters of six servers or more. Without a home, the hang of a server that leads none of a mount's shards cost it nothing, and a leader's hang earned it 1.5 s more.
A hang alone still evicts nobody, and nor does a pause of 2 s alone. Only the two together do. In 90 simulated runs for each length, with the pause up to 1.6 s after the hang, one of 1 s evicted nobody. One of 1.2 s did once, and one of 1.4 s five times.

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
