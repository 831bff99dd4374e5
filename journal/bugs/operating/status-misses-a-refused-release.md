# `status` was healthy while the servers refused a mount of an older release

**Found by** a tester of the operator's tools, in an upgrade that missed one worker. All that mount's calls waited.

**Cause.** Servers told `status` only of refusals for another cluster or a limit. **Fix:** they tell of those for the version too.

**Test:** `a_bad_greeting_is_refused_with_the_reason`.
