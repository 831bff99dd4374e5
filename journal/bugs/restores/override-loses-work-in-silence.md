# An override gave up a connected mount's work, and the mount said "Nothing is lost"

**How it showed.** Found by a tester of the operator's tools, in two ways: on a shard with over 16,384 sessions, and at a second override from an older backup.

**Cause.** A shard finds lost work by the session's tombstone. An override ends all sessions at once, which pushed the first tombstones out. And a mount that had been told of a loss forgot all its work there, also what still stood.

**Fix.** A shard keeps the last watermarks of the sessions that overrides have ended, for as many as it may have at once. A mount remembers what was kept of its session.

**Cost.** Up to 131,072 pairs of numbers in a shard's state.

**What is left.** If the first override gave up a mount's whole session, and the mount saves nothing more there, it does not hear that a second gives up an earlier one.

**Tests.** `shard: overrides::a_client_is_told_of_work_that_was_given_up_…` and `overrides::a_second_override_that_goes_further_back_is_another_loss`.
