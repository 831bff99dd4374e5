# Two ways in which a repair left its shard shut

**Found by** a tester of the operator's tools.

**How it showed.** `fsck --repair` that began while the shard had no leader gave 0, and opened nothing. `override` failed over a file with names on both sides of a quota's edge.

**Cause.** The list of shards that await a repair passed over those without a leader. And that file stays a suspect, as the manual says.

**Fix.** `fsck --repair` first waits for all leaders. A file that only counts for the wrong quota keeps no shard shut.

**Tests.** `restored_state::a_repair_that_begins_before_an_overridden_shard_has_a_leader_opens_it`; `admin: commands::fsck::tests`.

**Cost.** None.
