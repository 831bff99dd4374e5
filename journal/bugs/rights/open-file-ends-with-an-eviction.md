# An open file gave `ESTALE` after an eviction that lost nothing (half open)

**How it showed.** A mount is evicted while a program has a file open, and comes back. Another mount removes the file, however much later, and ten seconds after that the descriptor gives `ESTALE`.

**Cause.** Rights and pins end with their session, and the client asked for new ones only when a call needed them.

**Fix.** When a session ends, the client opens another and asks for the right to read each open file, as it does after a forfeit. It pins the file when that is recalled.

**Test.** `sim: eviction::an_open_file_outlives_its_name_after_an_eviction_that_lost_nothing`.

On real mounts, 3,000 open files outlived two evictions and their removal, and were freed when closed. At an eviction after their removal, 109 of them were lost before the mount had asked for them all.

**Cost.** An evicted mount with open files comes back unasked, and whoever writes those files gets one recall for each.

**Still open** for a file that has no name while the mount is away: it goes within ten seconds. `so_does_one_that_is_removed_long_before…` is expected to fail.
A shard can't tell that mount from a dead one. Keeping its files for longer would make this rarer, but only keeping a dead mount's files for ever would end it. And a removed file that nobody has open is promised to give its room back in ten seconds. The error is loud, and only a mount that has failed gets it.
