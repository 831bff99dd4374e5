# A quiet directory went on showing the present (half open)

**Found by** the tester of every promise.

**How it showed.** A job made names in a shared directory, saved them, and exited with 0 while the servers were down. Half a minute after they were back, each `stat` gave the present and one link.

**Cause.** A mount waited 2 s for its goodbye to be heard. Its session then kept its names for the reconnect window, and a `stat` recalls nothing.

**Fix.** A mount that others may take to be writing names waits for the rest of `--save-timeout`. **Cost:** its end, `umount` and `deputy run` can take 30 s during an outage, where they took 2 to 4.

**Not taken.** A `stat` could start a recall of a silent holder. But the kernel asks the same for every path through the directory, so any walk would evict a paused mount that has unsaved names there, which today survives an hour.

Nor can anything else end it. No shard can tell a killed writer from a paused one that has made a name and not yet sent it. The saved times would be stale for that one, so they can be shown only after it has been heard or evicted.

**So a real `stat` now evicts it,** as it would the only writer of a directory. Once all writers have been silent for three recall timeouts, while others were heard, the leader's glimpses say that the directory is deserted.
Only then does the mount read the caller's kernel stack, which tells a `stat` from a walk.

**Cost.** `ls -l` of the parent can cost a mount that has been paused or cut off for 15 s its unsaved work. Until such a `stat`, each walk by a mount that holds nothing there takes a round trip.

**Still open** for those 15 s, and on a mount that can't read stacks. A listing, or `open` and `fstat`, bring the times back.

**Tests.** `lifecycle::a_mount_that_ends_during_a_short_outage…`, `times::a_stat_gets_a_directorys_true_times…` and `a_path_through_a_directory_evicts_no_writer…`.
`true_times_come_back_after_a_writer_has_saved_all…` is expected to fail, since the simulator's callers have no stacks.
