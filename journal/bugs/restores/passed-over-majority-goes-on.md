# A running majority that an override had passed over went on confirming changes

**How it showed.** A shard had moved to three other servers. Old disks of the first three, cut off from those, were overridden. For up to 11 s both sides served, and what the real one confirmed meanwhile was lost.

**Cause.** The passed-over side stops when it reads a commit of the new history in the store, and it reads every 10 s. The new side did not wait for that.

**Fix.** After an override the elected replica commits its empty first entry, and serves only when the store has shown that for 15 s (`replica/src/notice.rs`). That outlasts a reading and a lease.
It goes for whoever is elected, and across restarts, until a leader has served. `deputy override` returns only then. So whatever the others have confirmed was confirmed before the override took effect.

**Tests.** In the replica's `eras.rs`: `a_running_majority_..._from_the_override_on`, at every phase of the readings, and the two after it.

**A long lease.** The recall timeout may be an hour, and 15 s then outlasts no lease. A mount of the other side would have read from its cache, while the new side had ended its session.
So the wait is 12.5 s and half the recall timeout, if that is more. Test: `a_notice_outlasts_a_reading_and_a_lease_of_any_length`, in `server/src/marks.rs`.

**A frozen majority** slept through the wait, and confirmed changes from its thaw until its first reading returned. Now a replica whose tick is over 2 s late asks for two readings, since the first may have begun before the freeze.
Until it has them, for 3 s at most, it applies nothing as a leader (`replica/src/thaw.rs`). Tests: `a_majority_that_was_passed_over_while_it_was_frozen_...` and the one after it. That costs such a leader about 0.3 s, or 3 s while the store is away.

**Not chosen.** To stop the others first, by a mark that is written before the override. An override that then finds no majority, as on the small side of a partition, would have stopped a healthy shard.

**Cost.** Each override takes 16 s more, and the store must take a second small write. A stand-in is promoted that much later, and a restart before then needs another override. `status` has a new reason to wait.

**What is left.** A majority that can't read the store either goes on. So does one that thaws and can't read it within 3 s, or whose monotonic clock stood still too, as in a machine that is suspended: that one reads within 10 s. `nor_does_one_that_cannot_read_the_store` is expected to fail.

*Without the store, it can't be mended.* Take a run in which the store is away, and three old servers that are no members are down. Small syncs must then be confirmed. In a second run the store and those three are only cut off, and they are overridden.
The majority gets the same inputs in both, so it confirms in both. Nor can the other side refuse, since to it that majority looks just like one that is gone for good, which is what an override is for.

**Since then,** [one rule](../../decisions/restores/one-copy-goes-on.md) has changed much of this.
