# A replaced checkpoint made the disk look smaller

Found by a tester of the core.

**How it showed.** With no fault, and 700 of 1,070 MiB free, every mount got `ENOSPC` for a quarter of a second after 2 checkpoints of 27.

**The cause.** A disk's limit is the server's files plus the free bytes. A file that has been renamed over or removed is in neither until its blocks are freed.

**The fix.** What the server's files have lost in the last 10 s, and the disk has not gained, still counts towards the limit (`server/src/capacity/machine.rs`). That goes for log files too.
What other programs take counts at once, and so does the rule of 64 MiB free.

**The test.** `a_disk_is_no_smaller_while_a_replaced_checkpoint_is_freed…`. The tests of full disks all push a server past its limit; none kept one just below it.

**The cost.** If another program takes the very bytes that the server has freed, that is noticed up to 10 s late.
