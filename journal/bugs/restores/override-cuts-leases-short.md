# An override ended leases early if the recall timeout had been lowered

**How it showed.** Found while testing the operator's tools. The servers started from a backup with 5 s in place of 100 s. After the override, a mount that was cut off read old bytes after another's synced write.

**Cause.** An override outwaits all leases, and then ends the sessions at once. That wait went by the new setting.

**Fix.** It goes by the longest lease that the log or the store knows of. A mark now says how long the leases may last, since the setting may have been raised after the backup. Letting only the evictions wait would miss the sessions that the backup has never heard of.

**Test.** `eras::the_wait_outlasts_the_longer_leases_of_earlier_leaders`

**Cost.** A field in the marks, and a longer wait in that case. Any client can write a mark, so one counts for 30 minutes at most: enough for a recall timeout of an hour.
