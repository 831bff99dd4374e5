# An override took an old backup, though a server without a vote had more

**How it showed.** Found while testing the operator's tools. A server lost its vote while it was down. Then the two other disks were lost, and one got a backup. `override` went on with that, and gave up synced files that were whole on the first.

**Cause.** Only the voters' logs counted. With three servers nobody was left to tell of the demotion, so the tests, which had no fourth, never met it.

**Fix.** If the voters are known to have lost entries, or most are blank, and a learner has more, its log is the floor. The voters elect it, and its first entry gives it a vote (`replica/src/opening.rs`). A learner that has kept running says that it waits too, so that the override reaches it.

**Test.** `old_members::the_log_of_a_server_that_had_lost_its_vote_is_not_passed_over`

**Cost.** Such an override waits for that learner if it dies before it is elected.

**A sibling.** Found by its author while reading that code: a server that had left the shard erased a restored backup as soon as any voter answered, even a blank one. Now that voter must have reached what it had committed. `a_server_that_has_left_keeps_its_backup_while_the_voters_have_less`

**Still open.** An override does not use the copy of a server that has left. It takes no part in Raft, is not told of the override, and the voters don't ask it for a floor. Electing it like a learner would first have to make it a member, which takes a leader. The copy stays on its disk. `and_an_override_goes_on_with_that`

That choice is no longer silent. `deputy override` sees all servers, so it refuses while such a copy is longer than every member's, and names the server. To give the copy up, the operator stops that server.
Test: `servers::an_override_is_refused_while_a_server_that_the_shard_has_left_has_the_best_copy`.
A status has no term for the last entry, so only lengths are compared. The kept disk of a history that was given up earlier can cause a needless refusal, and a member with a longer log of such a history can hide the copy.

**Since then,** [one rule](../../decisions/restores/one-copy-goes-on.md) has changed much of this.
