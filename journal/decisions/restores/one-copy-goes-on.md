# An override goes on with one copy

**The problem.** An override waived the start-up rule on every waiting replica, and left the choice to an election. Each case that an election can't settle had got a mechanism: an opening entry for a log older than the membership,
a learner's floor, and a learner that stood in for one of two voters. Three cases were still open. The backup of a server that the shard had left could not be used. A passed-over majority that could not read the store went on. And a server that was lost during `replace-server` left shards that nothing revived.

**That last one, traced.** One server has no vote, another is being replaced, and one of the two voters dies, at eight moments from 0 to 3 s into the move. 34 of 48 cases stayed without a leader, with an override given to all that run.
Only the first wanted learner could stand in. That was the dead one, or the newcomer was no learner yet, so the survivors said "there is no leader", which no override ended. In many of them two of the three placed servers were dead as well.

**The rule.** The chosen copy appends a membership with itself as the only voter, in a new era, and takes its whole log for committed. The rest is Raft's ordinary adding of voters. The machine leads only when most of the placement vote.
If too few of the placement run, the operator's side swaps in others. All 48 cases now serve.

**What the rule needed.**

- *A fence.* Two running voters of the old membership could adopt the new term and then elect each other. So nobody campaigns in an override's term before it has applied that override's entry. Giving every running replica that term first also stops the old history from growing while the copy is chosen.
- *A full quorum.* Three voters of five have a quorum of two, so a change would have been on two disks. The leader then promotes a fourth, running or not.
- *A report from the new era* before a follower fetches a checkpoint, since an older report does not show that the follower's own entries were given up.

**What it gives up.** A stand-in's quorum met every earlier one, so it was safe even if the silent voter was only cut off. Now safety rests on `--stopped`, with the notice in the store behind it. Two tests in which operators override both sides of a partition no longer pass, and stay as expected failures.
The first can't be had back: a voter must be able to go on with *either* of two learners, so two sides that each call the other stopped both can. In its place, one test has the same partition with a truthful operator, and one has the notice.
The second fails because a chosen copy applies its log's unconfirmed end. Its interleavings still run, judged by what serving leaders apply and confirm, with true and with false names.
If the chosen server is lost before the others have caught up, and is passed over in turn, it stands aside when it returns, though nothing saved was lost.

**Weighed.** Making the whole placement the voters at once needs no promotions, but the others then wait for the dead voter by the start-up rule, and need a waiver each. Taking a refused connection for "stopped" would have kept old scripts working, but a firewall refuses too.

**Tests.** `overriding`, `replacing` and `old_members` in the replica's tests; `chaos::no_override_loses_anything_…` and `chaos::an_override_from_any_copy_…` (1,500 seeds each passed); one simulator seed in 16; `deputy check --storms override`. `an_override_from_another_history_sends_no_checkpoint…` fails without the wait for a report.

**Two at once.** The chosen server used to record the override. Two operators who chose different copies could then both be given the same mark, since the store has no conditional write, and both copies became the only voter of one term.
Now the first server that answers records it, whichever is chosen. Counting a fence that was already there as a refusal would also do, but a replica can get that term from a peer.

## No era before the store has it

Two starts from one backup used to be told apart by a ticket, or failing that by the clock. Now a cold start wants the era after the one that its first reading of the store shows, and waits until a reading shows that. Its server raises the count by deleting a ticket,
by writing an empty one if none is left, or by a mark. Going by the *first* reading lets one ticket serve all of a server's shards. A restart that others vouch for spends none any more.

**Cost.** A cold start beside a read-only store waits. The stock of tickets is 16 for each founder, where it was 3. Downtime no longer uses up ids, and an override takes 64 eras, not 64 for each server.

**What is left.** A start that issues more than one era's ids (65,536 sessions, 2^32 inode numbers or 128 leaders) while the store takes no mark, and whose disks are then all put back, can overlap the next.
A shard that was formed and never marked is in the same position. A running shard can't stop for an outage of the store, so this is part of the marks' window.

**Recorded while it waits.** At first a server asked for its era only once it had heard from all its peers. Simulator seed 2195 showed the cost: the last server returned during an outage of the store, and the shard stood still, though the others had had the store for seconds.
So a server that has waited a second for its peers has its era recorded then. Doing so at every start would spend a ticket on each ordinary restart.
