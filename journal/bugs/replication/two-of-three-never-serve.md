# Two of three servers were up, and nothing brought the shard back (H8)

**How it showed.** Server 2 was away long enough to lose its vote. Server 1 died for good, and 2 came back. Server 0 had everything, but neither `override` nor `replace-server` helped.

**Cause.** The voters were 0 and 1, and only both together could promote 2. An override waived the start-up rule, and never touched a quorum.

**Fix.** `status` says that the shard must hear from server 1, and that `deputy override` ends that. The voter that is left and the learner then count each other as the two voters, in memory, until the learner has been promoted through
the log (`replica/src/stand_in.rs`). Every quorum, old or new, includes the voter that is left. So nothing is lost if its disk is current, even if the other was only cut off, and no change is ever saved on one disk alone. Either of the two may win the election,
since the learner may have entries that the voter never got.

It takes `--accept-data-loss`, and is not done by itself: the voter's disk may be old, or the learner may have stood in for the other voter before, and forgotten that.

**A sibling.** A restarted voter took its floor from the leader's report, and the leader died with entries that nobody else had. It then said for ever that it was catching up, which no override ends. Without a leader, such a replica now forgets the report of a
server that has been silent for 3 s, so it says that it must hear from that one. An override forgets such reports too.

**Tests.** In `absence.rs`: `an_override_lets_a_learner_stand_in_for_one_of_two_voters` and the four after it.

**Cost.** `status` has a new reason on the wire. If one of the two restarts in the second or so before the promotion, the override must be given again. If the voter's disk goes back in that second, the shard waits although the learner has everything.

**A danger that the fix brought.** With more than one learner, both voters could be overridden apart, and [both led](../restores/overrides-give-two-leaders.md).

**Since then,** [one rule](../../decisions/restores/one-copy-goes-on.md) has changed much of this.
