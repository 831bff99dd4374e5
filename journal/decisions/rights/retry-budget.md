# A budget for retries, and a beat between servers

**Problem.** On links with capped packet rates, ten seconds of overload took the farm to 3% of its rate, and it stayed there. A reply that was a second late made each session
greet other servers and say that it was stranded, and a connection that retransmitted was replaced. A worker's packets rose from 49 to 160 a second, which kept the loss going.

Mounts of clusters with six servers or more now have [homes](home-servers.md), and search for no leader. The search's budget is what protects the smaller clusters. The rest applies to all.

## What was built

| Part | Rule | Its limit |
|---|---|---|
| The search (`client/src/session/budget.rs`) | If more than two servers are late at once, and each has already answered late in the last 4 s, the mount's sessions take turns for 3 s, one look a second, and none is stranded | Three servers that answer late and then hang slow the search for up to 7 s |
| Redials (`net/src/dialer/budget.rs`) | A client that has heard any server in the last second begins to redial at most two connections in 3 s | A third route that is cut meanwhile waits for TCP |
| The beat (`server/src/peers/beat.rs`) | While eight of a server's links each carry 32 appends or answers a second, those write every 8 ms | Up to 16 ms more for a commit, in a busy cluster of nine servers or more |
| Idle sessions (`client/src/session/quiet.rs`) | One that has been quiet for a minute says goodbye | One that has ever saved work stays, and so do the sentry and that with the first shard |

## Options that lost

- **Counting every late server.** An existing test showed the flaw: many searches that pass hung servers took each other for congestion. A server that says nothing at all has failed.
- **Counting a late server that had said anything in the last 4 s.** That was the first version. A seed paused three servers of five for 3.6 s, the mount took that for congestion, and one of its sessions
  waited three seconds for its turn while a new leader evicted it. A server that hangs sends no late replies, and one behind a lossy link does.
- **The first session that asks gets the look.** Timers fire in the order of shards, so the last would never get one. They now stand in a line.
- **No redial while any server is heard.** Then one cut route is never redialled, and a cut of just under two seconds evicts.
- **A beat on every link that writes often.** One program that calls `fsync` in a loop keeps two links busy, and would have waited for two beats each time.
- **A beat for the frames of shards that are on a beat themselves.** That is more exact, but followers would have to be told, and a shard needs 64 active clients to have one.
- **Ending idle sessions that have saved work.** Only a session hears that an override has given its confirmed work up. Without one, the next sync would succeed in silence.

These were decided by reading, but for the first two. The parts were not timed one by one.

## What the budget alone does not do

In the simulator (`scenarios/overload.rs`: 9 servers, 18 shards, 24 workers, links 70% full) a farm without homes recovers within 5 s from caps at 40%, and from a fifth of its packets lost.
After a restart of all servers it dipped again to 57% about 8 s later, in one seed of two. Through homes it does not, so that scenario runs only through homes.
On real processes, on four cores that were too few, `squeeze` fell to 2% during the fault, was back 6 s after it, and evicted two workers. [The measurements](../../measurements/overload.md) have the figures with homes.

## The tests

The simulator's capped link is a token bucket for each direction of each node. It charges acknowledgements and handshakes, and a lost packet comes again after 200 ms and holds up those behind it.
It has no congestion window, no beat, and no redial under loss, and the random seeds do not use it.

`scripts/bench-collapse` stages the same on real processes. `bench-faults` and `bench-overload` stay apart: the first needs no root and runs at the peak, and the second starves real mounts of a processor.
