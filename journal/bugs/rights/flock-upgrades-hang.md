# H2: two upgrades of a shared `flock` hung

**How it showed.** Two holders of `LOCK_SH` both asked for `LOCK_EX`, and waited for ever.

**Cause.** Each kept its shared lock while it waited. Linux drops it, even if the call has `LOCK_NB` and fails.

**Fix.** An upgrade is first tried without waiting. If that is refused the shared lock goes, and then the call waits or fails (`filesystem/src/requests/locks.rs`). Other calls take no such first try, which would jump the queue.

**Tests.** `locks::two_holders_of_a_shared_flock…`, and the comparison with tmpfs, which also showed the case of `LOCK_NB`. The simulator has no rule for it, since it calls the client core, where a conversion keeps its lock as `fcntl` needs.

**Cost.** A refused upgrade takes two more round trips. Only a fatal signal ends its first try.
