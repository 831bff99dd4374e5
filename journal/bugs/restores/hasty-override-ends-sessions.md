# An override just after a restart ended all sessions

**How it showed.** Found by `admin::a_shard_that_waits_for_a_dead_server…`, which hung in 4 runs of 153. Each of those that was looked at had overridden while the two servers had yet to hear from each other.

**Cause,** by reading. The one that lacked the last entry took its own log for the best, found the store's mark beyond that, and recorded a setback.

**Fix.** The command first waits until no replica misses a server that answers. At first the test was made to wait instead; that was undone.

**Test.** That one, as it was.

**Cost.** Up to 5 s, if servers that answer can't reach each other. Then it goes on as before.
