# A directory's mtime left out the mount's own change

**How it showed.** Found by the simulator, in seed 2161, when other fixes had shifted it. A mount renamed a file out of a directory and across shards, and then saw the directory's old mtime.

**Cause.** It had narrowed its right on the directory for a recall. That record waited behind the rename, so the shard still took it for the only writer, and answered its `stat` with the saved times as if they were settled.

**Fix.** A glimpse for a directory's own writer counts as changing, so the mount shows the present.

**Test.** `shard: rights::a_glimpse_does_not_tell_a_directorys_own_writer…`

**Cost.** None.
