# Inode numbers repeated when one backup was started twice

**How it showed.** A backup was started, restored, and started again, while the store was full. Both starts began the same era, and issued the same inode numbers and session ids.

**Cause.** The era came from the disks alone, and only a mark could show that it had been used. A full store takes none, and yet the shards must serve after a power cut.

**Fix.** A full store still deletes. Servers keep empty, numbered *tickets* beside the marks, three for each founder. Before a cold start a server deletes the lowest, and each ticket that has gone since a mark was written
raises by one the era that a cold start begins. That also covers the moment between a start and its first mark.

**Tests.** `recovery::one_backup_that_is_started_twice_beside_a_full_store_repeats_no_number`, and `eras::two_cold_starts_from_one_backup_begin_different_eras`.

**Cost.** A cold start takes a tenth of a second and a deletion more, and up to one era for each server in place of one. With three servers the store has nine more objects, and they are listed with the marks. The marks' format has changed.

**A wait that the fix brought.** A store may answer reads, and let writes and deletions hang, as a frozen file system does. A cold start then waited a minute for the deletion, and another for a mark that its server had begun to write.
Now the deletion is given 5 s, and a server writes nothing until it has spent its ticket or takes part in a shard. Tests: `a_ticket_whose_deletion_hangs_...` and `a_server_that_only_waits_for_its_peers_...`.

**A store that can only be read,** or has stayed full until the tickets ran out, records neither start. They could wait for it, but a power cut may wait only until the store can be read. So the clock tells them apart.
Each leader logs when its server started, and a new era also skips the ids that could have been issued since the last entry: 2^20 inode numbers and 16 session ids a second (`shard/src/state/skip.rs`).
The second start is later, so it lands past the first, and never grows into its ids. Only the time for which a shard was down or idle is charged, not its age.

Tests: `a_later_start_from_the_same_backup_issues_later_ids` in the shard's `overrides.rs`, and `recovery::nor_does_one_beside_a_store_that_can_only_be_read`.

That costs an era's ids for each 70 minutes of such time, so they last for eight years of it. Past a month, time counts for 1/256, and one start takes 1,240 eras at most, whatever its clock says. The state has one more date.

**A waste that this brought.** An override begins its era past the ids that were reached, and the shard skipped the whole difference between the eras. So each override skipped all earlier downtime once more: after two years of it, four would have used the ids up.
The state now counts how far downtime has put it ahead, and an override takes that off. Test: `time_that_has_been_skipped_once_...`.

**What is left.** With such a store, ids still repeat if the clock is behind the backup, or no later at the second start. A backup's date is the latest that any leader has shown, so a clock that was once ahead counts too. `so_does_one_whose_clock_is_wrong` is expected to fail.
So they do if the first start issued them faster than that, averaged until the second; from a backup that is over a month old, faster than 4,000 numbers or 1/16 of a session a second.

With the same disks, store and clock, the two starts have the same inputs, so no rule is sure to tell them apart. Chance would only make it rarer, and the second start may then draw the lower place, and grow into the first's ids later.
Whole eras by chance or by the date are too dear as well: there are 65,536, and odds of 1 in 1,000 would leave 130 cold starts.

**Since then,** [one rule](../../decisions/restores/one-copy-goes-on.md) has changed much of this.
