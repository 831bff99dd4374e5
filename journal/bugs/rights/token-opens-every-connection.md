# A late answer about a token left a mount connected to every server

**Found by** the first runs of `end_to_end/homes.rs`, which wait until a mount has one connection. Two rounds of three failed on a busy machine.

**Cause.** With a directory for its store, a mount has one server look for a token. After half a second without an answer it asks all. The driver sent those requests past the client core,
which ends the connections to servers other than its home, so they stayed for good. The first guess, a standby that answers a ping late, was wrong: `ss` showed five idle connections, not one.

**Fix.** The driver tells the core of each such request, and the core leaves that server 5 s later. A late answer from any server now sets that timer too.

**Test.** `a_client_leaves_the_other_servers_that_its_host_has_asked_to_look_for_a_token`
