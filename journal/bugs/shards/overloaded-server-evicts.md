# P11: an overloaded server evicts healthy sessions

**How it showed.** With 4,000 sessions on 8 shards and no fault, two runs in five evicted hundreds, and in every run several shards changed leader within 3 s of the start.

    deputy up DIR --shards 8 --mounts 2 --rtt-us 500
    deputy bench farm --cluster DIR/cluster.toml --sessions 4000 --seconds 30 --files 10000

**The cause.** Three runs that evicted 6, 20 and 464 sessions were traced at both ends, and all went the same way:

1. 12,000 handshakes take two seconds. A client that had got through to a follower before the leader said that it was *stranded*, and a thousand such moved the leader.
2. Five seconds later leadership went back to the preferred server, now under full load. Every client of the busiest shard sent its unsaved work and its queries again, which filled that shard's inbox.
3. Holders acknowledged their recalls within 10 ms. The acknowledgements and renewals were then held in their connections for 2.4 s and more, until their turn came.
   The shard knew only of its inbox, where requests waited 0.1 to 0.4 s. So it evicted them, one just after it had saved their answers.

Later traces showed another queue that was not counted: on the busiest shard, commands wait up to 2.6 s in the leader's intake for room in the log.

**The fix.**

- Each worker says up to when it has passed on all that came, from its sockets and from the connections that hold requests (`server/src/waits.rs`). With the inbox and the intake, that is the whole wait.
- The lease clock runs in *laps*. One lasts until all that had reached the server at its start has got through, and counts for at most a fifth of a patience (`shard/src/leader/lease.rs`).
  So every deadline stretches alike, and none changes while a lap takes under 0.44 s. Tests of the store are timed by the real clock, as uploads are.
- While the wait is over 0.5 s, the leader tells its clients to bear with it, so that they don't greet it afresh and send everything again.
- A shard answers a `Ping` however long its queues are, and says how long. A holder that waits for it gets five such waits more.
- No leader moves for stranded clients while a crowd of new connections is coming in (`shard/src/leader/reach.rs`).
- A client that has had no processor waits that much longer before it repeats a hello, which voids the first. With the rest in place, a run with an election still evicted four holders.
  The two that were traced had stood still for 1.6 s, and repeated theirs just before they read the welcome and the recall.

**Tests.** `shard: queueing`; `client: …does_not_void_the_welcome…`; `server: waits` and `crowding::the_wait_of_requests_that_are_held_back…`; `replica-host: hosts::a_machine_is_told…`.

**The result.** Ten runs in a row of the command above, at 60788b1 on an idle machine with 32 cores, evicted nobody, failed no call and changed no leader. They saved 487,000 to 587,000 changes a second, and their slowest syncs took 3.1 to 7.6 s.
Six runs of slightly earlier builds evicted nobody either: three beside other work, and three [in turn with af270e7](../../measurements/cost-of-the-fixes.md), which evicted 2,722, 1,472 and 0.

**What it cost.** When a lap takes longer than 0.44 s, a dead holder is evicted after five to eight laps, and not 2.2 s: 13 s or so behind a queue of 2 s. A lap of over 2.4 s is a stall too, which makes it up to fourteen. All else on that clock is as much later.
A leader that some clients can't reach stays until its queues have been under 0.15 s for 1.4 s, and until fewer than 64 connections (or a tenth of the stranded) have come in that time, or such a crowd has lasted 20 s.
A large cluster's clients are such a crowd after every election. `Note::Serving` has a new field.

**What failed.** The first attempt counted only the inbox, and added its wait to the deadline once. Three runs then evicted [0, 0 and 12](../../measurements/cost-of-the-fixes.md). It also had a shard with a long queue answer no `Ping`,
so other shards waited for a holder that was merely cut off from it for as long as the queue lasted. To stop the clock altogether would have kept a dead holder for as long as the overload.
At first a crowd had no end, so 46 new connections a second kept an unreachable leader for good.

**Limits.** A client that itself gets no processor for a whole patience can't be told from a dead one. The load generator's threads were seen to stand still for up to 0.8 s during the job, and 1.8 s on a crowded machine as it ended.
When a connection holds 16 MiB for one shard, or all buffers are nearly spent, its requests for other shards stay in its socket, and that wait is not counted.
A shard's thread that stands still for a second still loses an election. A first hello that is repeated opens a second session, which nobody uses.
It holds nothing, and ends after 45 s. That is not counted or logged as an eviction.

**Leaders that stayed for good.** One that most clients couldn't reach stayed while the rest kept its queues over 0.15 s. And a worker that blocked for good ended no lap, so no dead holder was evicted.
Now queues explain stranded clients for 20 s at most, as a crowd does, and a leader with a queue of 20 s gives way to any stranded client. Tests: `queueing::a_leader_that_most_cannot_reach_goes_…` and `a_worker_that_blocks_for_good_…`.

That might have moved leaders that are only busy. So the farm above ran for 50 s, with no mounts or delay, and with all servers on 8 of 32 cores: three times with the change, and three times without.
None evicted a session. One shard changed leader in the first 4 s, in one run with it and two without, and none did later. No real leader has been both busy and hidden in a test.

**Open.** 20 s is not the 3 s that are promised, so `a_hidden_leader_that_is_a_little_busy_…` is expected to fail. A higher threshold than 0.15 s was not tried. So is `a_dead_holder_is_evicted_within_five_seconds_…`, for the cost of laps.

**The judges.** The simulator's servers take no time over a request, and `deputy check` has eight mounts.
