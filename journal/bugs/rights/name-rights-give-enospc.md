# A create gives `ENOSPC` when its mount has 65,536 rights on names

**How it showed.** While the store was away, a mount made random names in 160 shared directories. One create of 79,092 failed, where it should have waited.

**Cause.** A right can't go back until the batch that used it is ready, and a client may have as many unsaved records as rights. The shard refused one more, and the client passed that on.

**Fix.** The call asks again four times a second. It waits for as long as the work that it found is unsaved. After that, idle rights go back by themselves. It fails only after 40 more refusals, which take 10 s, so it can't hang.

**Test.** `sim: limits::a_create_waits_while_unsaved_work_keeps_all_the_names…`, and for the end of the wait `client: a_change_fails_after_ten_seconds…`.

**A failed attempt** counted seconds. Those ran out while the shard was away, and its next refusal was final: `an_outage_of_the_shard_does_not_use_up_that_wait`.

**Cost.** A mount that really uses that many rights gets its error 10 s later.
