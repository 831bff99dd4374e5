# A replaced checkpoint made the disk look smaller

Found while testing the core.

**How it showed.** With no fault, and 700 of 1,070 MiB free, every mount got `ENOSPC` for a quarter of a second after 2 checkpoints of 27.

**The cause.** A disk's limit is the server's files plus the free bytes. A file that has been renamed over or removed is in neither until its blocks are freed.

**The fix.** The limit is the largest of the last 5 s (`server/src/capacity/machine.rs`), which covers log files too. The rule of 64 MiB free still goes by the latest measurement.

A first attempt added back only what the server's own files had been seen to lose. The case still failed: most of a checkpoint can be written between two measurements.

**The test.** `a_disk_is_no_smaller_while_a_replaced_checkpoint_is_freed…`. The tests of full disks all push a server past its limit; none kept one just below it.

**The cost.** Room that another program takes is noticed 5 s late, unless it leaves less than 64 MiB.
