# An override gave up a connected mount's work, and the mount said "Nothing is lost"

**How it showed.** Found by a tester of the operator's tools, in two ways: on a shard with over 16,384 sessions, and at a second override from an older backup.

**Cause.** A shard finds lost work by the session's tombstone. An override ends all sessions at once, which pushed the first tombstones out. And a mount that had been told of a loss forgot all its work there, also what still stood.

**Fix.** A shard keeps the last watermarks of the sessions that overrides have ended, for as many as it may have at once. A mount remembers what was kept of its session.

**Cost.** Up to 131,072 pairs of numbers in a shard's state.

**Tests.** `shard: overrides::a_client_is_told_of_work_that_was_given_up_…` and `overrides::a_second_override_that_goes_further_back_is_another_loss`.

## Work of an earlier session

**Cause.** A hello names only the mount's last saved work. Once an override had given that up, the mount had nothing to name, and did not hear that a second override gave up an earlier session's.

**Fix.** A mount that has saved work in an earlier session names its next session instead, with no work. No override can take the earlier work and leave that session, which was opened later.

| Other way | Why not |
|---|---|
| Remember each session's work, and name the one before | One override that gives up several would be told as several losses, each of which ends a session. Accepting the first would not last |
| A hello with all of them | It needs a new request, and a bound on the list |

**Cost.** Such a mount also reports a loss if the second override takes only that empty session, as one from the same backup does.

**What is left.** A mount that has had no session between the two overrides has reported the first loss only.

**Test.** `overrides::so_is_one_that_gives_up_work_of_an_earlier_session`.
