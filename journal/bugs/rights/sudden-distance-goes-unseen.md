# A mount that had just become far away was evicted

**Found by** the test suite. `sudden_distance_costs_nothing_but_slow_reads` failed once in ten runs. A mount became 1.43 s away, was recalled 0.1 s later, and was evicted exactly one patience after that.

**Wrong guesses.** That its reports blamed another shard or a purge before it knew that it was far, or that its session was quiet. Those reports gain a whole patience, and a session with a right is never quiet.
The simulator could not show it, since its connections have no retransmissions.

**The cause.** When a route suddenly grows, TCP at each end holds messages back, so a recall and the first report on it take up to 3.2 s. The holder lives because the server sees in `TCP_INFO` that the route is slow but works.
Often there is just one such sighting. It was the end of retransmissions, between two looks a tenth of a second apart.

Every look was printed through 171 such changes of distance. At 108 looks bytes had been acknowledged, though the socket was retransmitting both then and at the look before: its timeout was still 0.22 s.
Seven times the first sighting came over 1.6 s after retransmissions had begun, and once after 2.6 s. No mount was evicted in those runs, since that also takes a recall at the start of such a gap. So the cause of the one eviction is inferred.

**The fix.** Any acknowledgement after a retransmission is a sighting. On the same recorded looks, the longest gap is then 1.3 s. A test of `route_watch` replays one of them.

**What it costs.** A holder on a link that loses most packets, but not all, is sighted more often. As before, that keeps it for one recall timeout at most.
