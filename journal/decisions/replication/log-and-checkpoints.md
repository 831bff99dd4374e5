# The log and the checkpoints

**Problem.** Eight shards with three replicas each must carry 5 million changes a second on one machine. At about 60 bytes a
change that is 900 MB/s through one disk. An idle shard must still commit in about one sync, and memory and disk must stay flat.

All figures are from a 32-core machine that other work was using too; its load average is given with each.

## The write path

A shard's thread never waits for the disk. Each shard has a writer thread that merges whatever has queued, and the writers of one
server meet in `raft-engine`, which gives them one sync. The leader sends entries while it syncs them. A heartbeat's reply does
not wait for the disk, so a slow disk starts no election; a leader whose own disk has stalled for 3 s hands over.

`cargo run --release -p deputy-replica-host --example throughput -- DIR 8 4000 4 5` measures replication alone (no sockets, no tree),
with entries that are half random bytes. Millions of changes a second:

| Log | Load 15 to 21 | Load 70 to 106 |
|---|---|---|
| lz4 (kept) | 5.3, 8.4 | 4.0, 2.9, 2.7 |
| uncompressed (commit facd4bc) | 5.3, 5.2 | 4.0, 3.3, 3.9 |

Uncompressed, both runs with processors to spare stopped at 950 MB/s, which we take for the disk's limit. With none to spare,
compression loses. It costs about 0.1 µs a change on each replica, and real entries shrink well (200 MB of the farm's took 89 MB).
We kept it. The runs are noisy, and worth repeating on a quiet machine.

One small entry at a time (`DIR 1 1 1 3`) commits in 0.69 ms at the median, when `dd` took 0.84 ms for a synced write (load 15 to 21).
On tmpfs it takes 63 µs, which is everything but the sync.

## What stays in memory

The first plan kept the whole log since the last checkpoint in memory. That log grows as large as the checkpoint, about 55 bytes
a file, a third of what a file may cost in all. So only terms, sizes and the last 16 MiB stay, and a follower further behind is
served from the disk by another thread.

## Checkpoints

One is due when the log has outgrown the last one (or 64 MiB), plus up to half again at random so that replicas don't write together.
The file is synced every 4 MiB, so that its last sync cannot hold up the log's. A follower pulls that same file, six chunks at a
time, straight to its disk. The leader holds back its next checkpoint and its trimming meanwhile, up to four times the usual log.

One shard grown to 13.4 million inodes (load 66): checkpoints of 85 to 709 MB were written while it saved 380,000 to 860,000 changes a
second, with no election. After SIGKILL of all three, it served again in 8.7 s: 2 to 3 s to load 400 to 709 MB, and 4.5 s more for the
leader to replay 513 MB. A server with a blank disk fetched and loaded 400 MB in 1.4 s, and was current in 7.7 s. Replay is thus the
larger part of a restart, and checkpointing twice as often would shorten it at the price of the disk's bandwidth. Not tried.

## What the engine needed

- It takes damage at the end of *any* file for a torn write and cuts it off, which leaves a hole in the log. We hand it a file system
  that refuses, set the log aside as `log.damaged`, and recover from the peers. The same wrapper turns its panic on a failed
  sync into a clear stop.
- Its `sync()` writes an empty batch, which it skips. So at start we write a real one, to make sure that what a killed process left in
  the page cache is on the disk before we count it.
- On a full disk it starts a new file at every attempt. We don't let it get there: writes wait while under 32 MiB is free,
  and if the disk fills all the same, the wrapper waits for room.
- A deleted group's number must not be reused, so a cleared log moves to a new one.
