# A paused mount that had seen a FIFO was evicted as a liar

**Found by** a tester of dropped sessions.

**Cause.** A mount keeps each FIFO that it has seen open. A forfeit left a pin only on regular files, so the FIFO was freed. The forfeit is repeated at each welcome, the mount repeats its pins each time, and the second came after the acknowledgement: a pin with no right.

**Fix.** From format 8 on, a forfeited right on a FIFO becomes a pin too. To ignore any pin on an inode that is gone would only have hidden the next such bug.

**Test.** `silent_readers::a_fifo_that_a_silent_client_has_open_outlives_its_name`.
