# A new leader filled a slow link with copies of one append

Found while testing [the fix that keeps a leader over slow links](../replication/slow-entry-elects-for-ever.md), which caused it.

**How it showed.** With 10 Mbit/s between the servers, the leader died during a burst of long symbolic links. In half of the runs the shard served nobody for 40 s or more, and up to 91 MiB crossed the link for a log of 10 MiB.

**The cause.** Until a follower has answered a new leader's first append, the probe, Raft sends that again at each reply to a heartbeat. Dozens of heartbeats wait behind a 4 MB probe, and are answered before it is synced.
Before that fix the leader stepped down within a second, so few heartbeats waited. The simulator's links have no rate, and that fix's tests killed no leader.

**The fix.** A follower that has said in the last minute that its link is slow may answer heartbeats for 3 s before its probe is repeated (`replica/src/congestion.rs`). Nothing changes for other followers.
The failing case then took 2 to 10 s in 12 runs of 12, with 12 MiB at most.

**The test.** `a_probe_is_not_repeated_over_a_slow_link…`, which counts 26 probes without the fix.

**The cost.** On such a link, a probe that really was lost is repeated after 3 s instead of 0.1 s.

**What is left.** A follower that has seen only one slow link does not say so, and may still get a few copies, as it did before either fix: catching up on 10 MiB usually took 10 s, and once 25 s.
