# A bad sector passed for a torn write, and the rest of the log was erased

**Found by** a tester of replication and disks.

**How it showed.** Of two servers that held 200 files, one came back empty, and one with a zeroed sector early in its newest log file. The shard served without the files, and their only copy had been cut off.

**Cause.** The engine cuts its newest files at the first batch that it can't read, for whatever reason. The disk still counted as intact.

**Fix.** The engine may cut nothing. [We do](../../decisions/replication/inspecting-the-log.md), and only where no valid batch follows. Otherwise the log is set aside whole, the server goes on with a copy of its sound part, and no shard counts as intact.

**Tests.** `a_damaged_log_is_set_aside_whole_and_never_over_an_earlier_one`, `the_entries_before_the_damage_stay_in_use_whenever_the_start_is_interrupted`, `the_engine_cuts_nothing_that_it_cannot_read`.

**Cost.** A start that meets a passing read error fails, where it used to cut the log and go on.
