# On Garage 2.2, one refused write ended compaction

Found by a tester of the store: 10 MiB of files kept 169 MiB.

**The cause.** A failed try must be deleted before the next rewrite. Garage 2.2 reports `NoSuchKey` for it within a bulk deletion, which counted as a failure.

**The fix.** It counts as success, at no cost. `object_store` gives that code only in its text, which the test pins.

**The test.** `a_deletion_that_finds_no_such_key_has_succeeded`.
