# Quick elections, and none without cause

**Problem.** A sync may wait 3 s at most when a server dies, yet a machine with three times more runnable threads than cores must
not set off elections. And `raft` draws its timeout from the thread's generator, which a simulation cannot replay.

**Choice.** We keep the election timer ourselves. It counts 50 ms ticks, and a late tick counts once, so a replica's own stall
accuses nobody. The placement ranks the heirs, 150 ms apart, so votes seldom split and a dead server's shards go to different heirs.
Silence must last 0.8 s. A closed link skips the wait; that is safe because the trial round fails while any other follower still
hears the leader. A leader hands over to a better-ranked voter once that one is current and keeps pace, and holds its proposals
back meanwhile, so none is dropped if the handover fails.

**Seen** with real processes, 8 shards, `bench farm` running, at a load average near 98 on 32 cores (one run):

| Event | Outcome |
|---|---|
| SIGKILL of a leader's server (three times) | new leaders in 0.06 to 0.3 s |
| SIGSTOP of one | new leaders in 0.8 s |
| restart of the killed server | current in 2.1 s, leading its shards again 0.2 s later |
| `add-server`; `replace-server` of a dead one | 5.3 s; 3.2 s, 3.1 million inodes, each with 1 s of waiting for the process |
| the 50 s after the last fault | no election |

The longest sync took 1.0 s; there was no wrong answer or eviction, and fsck was clean. Twice the second heir won in place of the first,
presumably with the longer log, and handed over a second later.
