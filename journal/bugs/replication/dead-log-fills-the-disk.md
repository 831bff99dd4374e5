# A dead log filled a short disk, or passed the server's limit

**Found by** a tester of replication and disks.

**How it showed.** With 38 MiB free, the log grew until every replica waited, and even removals hung. With one idle shard, a server took 922 MiB under a limit of 800.

**Cause.** The engine purges no log under 128 MiB, and moves an idle shard's entries only at the tenth purge. We hastened that by the file system's free space alone.

**Fix.** With under 96 MiB free, a log that is half dead is moved to new files after each trim. The log and small checkpoints may take half of the reserve, so that they get that far. A server near its limit hastens purges too.

**Test.** `a_dead_log_does_not_fill_disks_that_have_little_more_than_their_reserve`, `an_idle_shard_pins_no_dead_files_on_a_disk_that_is_near_its_limit`.

**Cost.** On such a disk, writers wait while the live entries are moved. An I/O error just then ends the server by a panic.
