# With more than three servers, a mount could circle between two

**Found by** a tester of the core. One partition among seven servers hung every call on a shard that had a leader, and a healthy writer was evicted.

**Cause.** A client follows any hint, and otherwise turns to the server after the present one. If that one is cut off too, and names the old leader, the client never tries a third.

**Fix.** A client turns to the same server three times at most before it has tried the others as often. It still begins with the next, so that clients who are stranded report to one server.

**Test.** `link::a_client_that_keeps_being_sent_back_to_a_silent_server_tries_all_the_others`.
