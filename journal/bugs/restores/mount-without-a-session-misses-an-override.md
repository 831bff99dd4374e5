# A mount with no session was not told that an override had given up its work

**How it showed.** Found by a tester of the operator's tools. A mount saved files, and was evicted with nothing lost. An override from a backup gave those up. `deputy loss` said "Nothing is lost", and `syncfs` succeeded.

**Cause.** Such a loss is found in a greeting, and a mount greeted a shard again only when a call needed it.

**Fix.** A mount that has ever saved or prepared something on a shard opens a new session as soon as the last has ended.

**Cost.** An evicted mount that is idle has a session again, and renews it.

**Test.** `overrides::a_mount_whose_session_had_ended_hears_that_its_saved_work_was_given_up`.
