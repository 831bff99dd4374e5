# `deputy override` gave up on a slow store

**How it showed.** With syncs delayed on purpose, `recovery::an_empty_disk` failed with `no answer in time`, after one replica had been told to go on and before the others were.

**Cause.** A server reads and writes the marks before it answers, and the command waited three seconds for that, as for any call.

**Fix.** It waits ten minutes, for as long as the server's heartbeats come.

**Test:** `availability::an_override_waits_for_a_slow_store`. **Cost:** none.
