# A guardian could be killed while it started

**Found by** the test suite: `subdir::only_an_existing_directory_is_mounted` hung once on Linux 6.1. The daemon had been killed, and one of its threads was waiting for an answer from it.

**Cause, by reading.** The signal of its parent's death can reach the guardian before that shell has set its trap, and then kills it. Nobody aborts the connection.

**Fix.** The daemon waits until the trap is set, and the trap itself aborts the connection.

**Test.** `guardian::a_guardian_aborts_the_connection_of_a_daemon_that_dies_just_after_starting_it`.
