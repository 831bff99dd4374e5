# Disks that take two seconds to sync

**Problem.** No leader was ever elected. A candidate synced its term and only then asked for votes; the voters synced theirs; and everybody's timer ran out
after 0.8 s. Once that was mended, clients got nothing done: a renewal waited for a commit, which took about as long as a lease lasts, and a client
greeted again before its welcome came, which voids that welcome.

**Not chosen:** longer timeouts, which would slow every failover on good disks; and timeouts from the replica's own sync time, which says nothing of the voters'.

**What changed,** and what happens without each part. The scenario restarts all servers, with two or three disks that take 0.5 to 4 s a sync, in 30 runs. Whole, it elects
a leader in 4.3 s on average and 8.5 s at most.

| Part | Without it |
|---|---|
| A candidate asks for votes while it syncs its own. Only its log must be synced first | 8.1 s on average in the first 15 runs, and then the scenario fails |
| A candidate that waited in vain waits twice as long next time | the 24th run fails |
| The election timer stands while the replica's own vote is being synced | 4.5 s on average; nothing fails |
| Once a commit is 0.3 s late, renewals are confirmed by a round of heartbeats (Raft's ReadIndex) | the 6th run fails |
| Meanwhile the leader tells its clients that their answers are `Delayed`, so that they don't start over | the scenario fails |

Renewals could always go by heartbeats. They still ride beside entries when the log is prompt, because that costs no message of its own.

A disk used to count as stalled when a write was 3 s old, which two slow syncs in a row exceed. It now counts when no write has finished for 3 s, and its leader hands
over only to a disk that is three times as quick.
