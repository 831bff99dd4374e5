# Servers that an override had passed over did harm on their return (L6)

**How it showed.** The live servers took the returning ones' membership for later, found themselves removed, and erased their shards; or `replace-server` never ended.
A disk that was passed over fetched a checkpoint over the only copy of what had been given up.

**Cause.** Memberships were ordered by version alone, and a history that was given up may have reached any. Divergence was seen only by comparing entries, which a trimmed log no longer has.

**Fix.** A known membership is stamped with the era of the entry at which it was in force, and eras are compared first. Between an override and its first commit, older ones are ignored.
Checkpoints and reports list where each override cut the log, and a replica that has committed past a cut stands aside. It no longer writes the new history's commit over its own, which it would need after its next restart.

**Tests.** `the_memberships_of_a_history_that_was_given_up_count_for_nothing` and `a_disk_that_was_passed_over_is_not_replaced_by_a_checkpoint`, in the replica's protocol tests.

**A cold start cuts too.** If the store knows nothing, old disks go on in a new era, which outranks the real ones. A real disk that came back was then replaced by a checkpoint, or erased itself as a server that had been removed.
So every era records a cut, of which the last 256 are kept. A removed server erases its copy only once a voter's cuts show that nothing of it was given up; otherwise `status` says to keep it, unless an override had accepted that.
Tests: `a_disk_that_a_cold_start_passed_over_...` and the two after it.

**A passed-over leader** was followed by a restored disk, although the store had told that of the override: a floor holds back votes, but not acknowledgements. A replica now stays out until somebody answers who knows of the override.
Test: `a_leader_that_a_stand_in_replaced_...` in `absence.rs`.
At first that held only once the store had been read, which a replica that was vouched for did not wait for. Now it does, unless the learner that could have stood in is current too. The same test has the store away for a while.
So while one server has no vote, a second that restarts needs to read the store. With the other two current, one bad disk still heals without it.

**What is left.** A disk whose only given-up entries are ones that it did not know to be committed, as a rule those of its last half second, takes them for a tail that never was, and follows the new history.

**Cost.** The formats of checkpoints, the hard state and reports have changed.
