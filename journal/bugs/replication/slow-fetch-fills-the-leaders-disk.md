# A slow fetch let the leader's log fill its disk for good

Found while testing the core.

**How it showed.** One shard with a tree of 180 MiB, on disks of the planned size. A server with an empty disk fetched the checkpoint at 10 Mbit/s while mounts overwrote small files.
After 44 s every mount got `ENOSPC`, and still did after the load had stopped and the leader had restarted.

**The cause.** For a follower's sake the log could grow to four times its usual size, which the plan for the disk does not allow for. Then no checkpoint fitted, and only a checkpoint frees the log.

**The fix.** A server tells its replicas when the disk is *short*: what is unused is less than its shards' sizes, 128 MiB and a tenth of the disk. After half a second of that, they save and trim as if no follower were behind.
That also covers a follower that is slowly being sent the log. No judge saw it because the simulator's disks don't fill with their logs, and no test of full disks had a slow follower.

**The tests.** `a_leader_that_is_short_of_disk_keeps_no_longer_log…`, which also shows the long log on a disk with room, and `a_disk_of_the_planned_size_is_short_before…`.

**The cost.** On a tight disk a slow fetch starts over sooner, so it may need a lull in the load to end.

**Room for the next checkpoint.** A disk that something else had filled could still never free its log. Now a server allocates a file of each shard's size ahead of time, four times a second, and the next checkpoint or fetch is written into that
(`replica-host/src/disk/checkpoints.rs`). The plan for the disk had counted that room already, but `du` now shows it. One shared file that is given up when needed was not chosen, since whatever filled the disk would take that too.
A file system that can't allocate ahead, or that copies on write, gains nothing. Test: `a_checkpoint_is_saved_in_its_room…`
