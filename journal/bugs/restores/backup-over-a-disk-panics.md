# A backup that was copied over a server's data made it panic

**Found by** a tester of replication and disks.

**How it showed.** `cp -a` put a short first log file beside a later one. The server aborted at each start with `memtable 0 has a hole`.

**Cause.** The engine panics at entries that don't follow the last.

**Fix.** [The inspection](../../decisions/replication/inspecting-the-log.md) follows each shard's indexes, and takes a hole for damage.

**Not chosen.** Containing the panic. It comes on the engine's own threads, and a panic for want of threads would have passed for damage.

**Test.** `a_backup_that_is_copied_over_a_longer_log_is_taken_for_damage`.

**Cost.** None of its own.
