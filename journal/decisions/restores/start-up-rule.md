# A starting replica asks first, and then votes by a floor

**Problem.** Raft is safe only if a disk remembers. Ours may come back empty, as an old copy, or with its log cut short, and
a replica cannot tell. In the hard case a tree is saved on servers 0 and 1; 0 is paused; 1 returns with an old disk. Plain
Raft lets 1 and 2 elect each other and lose the tree. `raft` 0.7 also panics on a heartbeat whose commit index lies past
the log, and its leader never sends again what a follower once acknowledged.

**Options.**

1. A fresh replica id for every blank disk. It does nothing for an old copy, which doesn't look blank.
2. Hear from the peers, then copy the best log before taking part. This was the first design. When no leader exists it
   needs a second way to move logs and checkpoints, from one non-leader to another, which would run only on the worst days.
3. Hear from the peers, adopt the highest term as voted in, and take the end of the best log as a *floor*: don't stand
   for election below it, and refuse every candidate below it. The holder of the best log is then elected, and Raft's
   ordinary path does the copying.

**Choice: 3.** It differs from 2 in one thing: with no leader, a replica may vote before it has caught up, but only for a
candidate that holds everything that it could have forgotten. It answers no client either way. Option 2 was not built, so this
is an argument from size, not a measurement. The rule is `crates/replica/src/start_up_rule.rs`.

"A leader that the others confirm" and "all peers" turned out to be one rule: hear from someone in every majority that
you could have been part of. For one of three voters that is both others, leader or no leader. **So with one server dead, a
second that restarts waits**, says for whom, and needs `deputy override` or the dead one's return, unless the dead one has [lost its vote](../replication/dead-voters.md) by then and the third has kept running. A newcomer needs only a
current majority, so a dead server can be replaced.

**Incarnations.** Each start draws a random *incarnation*, and every message names the sender's and the addressee's. A leader that sees a new
incarnation forgets what the old one acknowledged. A counter would have been simpler, but it would live on the disk that we distrust.
Incarnations have no order, so a late message could bring an old one back: one counts only once it echoes a fresh nonce.

**Beyond what it must survive.** Replicas also tell each other the highest commit that they know of. If no log reaches it
(two damaged disks at once), the shard waits instead of going back in time. An override skips a million terms, so that a server
that returns with changes that were given up always sees the difference. It then stands aside and keeps its data.

**Forming** is writing entry 1, the membership, on each founder (`deputy server --form`; `up` does it). It can be done
[only once](../../bugs/operating/formed-twice.md). The rule has since gained [a witness outside the disks](../../bugs/restores/restored-disks-go-back-in-time.md).

**Do the tests notice?** Each part was taken out in turn (`cargo test -p deputy-replica --test protocol`, 100 random seeds):

| Taken out | Random seeds that fail | Scripted tests that fail |
|---|---|---|
| waiting for the peers | 9 | 6 |
| the floor | 36 | 3 |
| the floor, in voting only | 14 | 1 |
| forgetting the old incarnation's match index | 2 | 5 |
| syncing before acknowledging | 15 | 3 |
| adopting the highest term | 0 | 0, then 1 |
| dropping mail for an earlier incarnation | 0 | 0, then 1 |

The last two went unnoticed at first, and got a scripted test each.
