# A census of a history that was given up deleted live shared packs

**How it showed.** By reading, and then in a test. A shard had retired a shared pack and used none of it, and its census said so. An override gave that up, and the shard's files pointed into the pack again. The index's collector
went by the old census, and deleted the pack. A passed-over leader that still ran could also write its census over the new one.

**Cause.** Any census was taken to be good for ever. That holds only within one history.

**Fix.** A census has the term of its snapshot, and counts only if that is in its shard's latest era. The collector's server knows that era from its own replica of the shard, be it a spare, and from the marks in the store.

**Tests.** `packs: sharing::a_census_of_a_history_that_was_given_up_deletes_nothing`, and `eras::a_spare_learns_of_a_new_era_...` in the replica's protocol tests.

**Cost.** After a cold start or an override, no shared pack is collected until that shard has written a new census. The format of a census has changed.

**What is left.** A deletion that was decided before the override, or in the second before it is known, may land after it. It takes the bytes of files whose removal was given up, as it would have a moment earlier.
