# With five replicas, overrides on both sides of a partition gave two leaders

**How it showed.** Three of five servers were away in turn, and lost their votes. The two voters were then cut apart, each beside a learner, and each side was overridden. Both led, and confirmed different changes.
A move did the same with three replicas, since it brings a second learner. And with three voters left of five, two of them dead, no command brought the shard back, though most of its servers were up.

**Cause.** Demotion went on down to two voters, however many replicas there were. A quorum was then a minority of the servers, so most of them could be up and know nothing. And any learner could stand in.

**Fix.** No demotion makes a quorum smaller than most of the placement: five replicas keep four voters. That is all that demotion is for, since with two dead any of the other three can then restart.
A stand-in is offered whenever just half of the voters are left, one of two or two of four. Only the first wanted learner can be it, so two halves would need the same one, and Raft gives it to one of them.
Until it has been promoted, no other learner is. `deputy override` no longer has to look for a rival.

**Tests.** In `absence.rs`: `overrides_on_both_sides_of_a_partition_of_five_give_one_leader`, `nor_do_they_give_two_if_a_move_...` and `an_override_brings_back_any_three_of_five_...`. All failed before.

**Rejected.** Letting two learners stand in for two of three voters. Those two may only be cut off, have demoted the third, and still serve; one override would then make a second leader.

**Cost.** Five replicas survive two failures, and four survive one, as in plain Raft. Before, they survived more if those came 15 s apart.
If a move has brought two learners and the first is dead too, it must be started, if only with an empty disk, before an override helps.

**What is left.** An override of *restored* disks passes over whoever holds the real ones. Those may be [a majority that runs](passed-over-majority-goes-on.md).
Overriding whoever asks for a stand-in, across random partitions of five, lost nothing (`stand_ins_among_five_...`).

**Since then,** [one rule](../../decisions/restores/one-copy-goes-on.md) has changed much of this.
