# A quiet directory went on showing the present (half open)

**Found by** the tester of every promise.

**How it showed.** A job made names in a shared directory, saved them, and exited with 0 while the servers were down. Half a minute after they were back, each `stat` gave the present and one link.

**Cause.** A mount waited 2 s for its goodbye to be heard. Its session then kept its names for the reconnect window, and a `stat` recalls nothing.

**Fix.** A mount that others may take to be writing names waits for the rest of `--save-timeout`. **Cost:** its end, `umount` and `deputy run` can take 30 s during an outage, where they took 2 to 4.

**Not taken.** A `stat` could start a recall of a silent holder. But the kernel asks the same for every path through the directory, so any walk would evict a paused mount that has unsaved names there, which today survives an hour.

Nor can anything else end it. No shard can tell a killed writer from a paused one that has made a name and not yet sent it. The saved times would be stale for that one, so they can be shown only after it has been heard or evicted.
To evict for a real `stat` alone, which the caller's kernel stack tells from a walk, would still let `ls -l` of the parent cost a paused mount its work.

**That was built, and undone** (d871259f). Once all writers had been silent for 15 s, a real `stat` evicted them, and the true times came back.
But a tester showed that `cd`, `realpath`, SQLite and `deputy run` call `stat` on every ancestor. So any of them, anywhere below the directory, cost a paused mount its work.

**Still open** after a longer outage, or if the writer is killed: a listing, or `open` and `fstat`, bring the times back.

**Tests.** `lifecycle::a_mount_that_ends_during_a_short_outage…`; `true_times_come_back_after_a_writer_has_saved_all…` is expected to fail.
