# An upload that waited in a queue for 30 s was cut off at every try

**Found by** a tester who read the design.

**How it showed.** A service began to read each large upload after 35 s. Ten tries began in 150 s, and none arrived.

**Cause.** The HTTP client set `TCP_USER_TIMEOUT` to 30 s by default, which Linux applies to a closed window too. That was not Deputy's own timeout, so the next try got no longer.

**Fix.** The option is off. Keepalive probes and the growing patience remain.

**Tests.** `store: http::tests::no_timer_of_the_kernels_cuts_off_an_upload_that_waits_in_a_queue`.

**Cost.** An upload to a host that has vanished without a reset is given up after 60 s, not 30. A connection with nothing to send is given up after 11 s of unanswered probes, not 30.
