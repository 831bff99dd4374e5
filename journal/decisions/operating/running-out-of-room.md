# Running out of memory or disk

Nothing stopped a runaway job, and all three replicas of a shard hold the same tree, so they would have died together. `statfs`
showed a pebibyte free throughout. The hard part is that a client answers a create before any server has heard of it: a
refusal that comes back with the batch is a loss, not an error.

## Telling clients ahead of time

Weighed on paper; only the third was built.

1. **Stop granting inode numbers.** No new message. But a client may hold 96,000 of them, and links, long names and extents take none.
2. **A flag beside the credit.** Credit counts records, and a symlink's record is thirty times a file's. The reserve would have to fit the worst.
3. **A window in bytes beside the credit,** closed when there is no room. It is the credit times a size that the reserve can afford, at most 512 bytes, so on a
   large server the credit still runs out first.

## A client that ignores it

The first idea was a second, higher threshold, past which the leader refuses every batch that adds to the tree. It needs no state. But when another program
fills the disk, a server passes both thresholds at once, and a correct client's answered creates would be stuck, with its removals and its answers to
recalls behind them. So the leader keeps for each session an *allowance*, the most that its past windows could still produce, and refuses only beyond that. A new
leader doesn't know the old windows, and allows each session the largest. Only while the shard is full does the leader decode batches to see what they add.

A client can still hoard allowances, by opening many sessions beforehand. Those sessions could take memory in other ways too ([bounding-clients.md](../shards/bounding-clients.md)).

## What is measured

Resident memory alone would never recover: removing every other file frees no page. The disk's free space alone is as bad, since removals make the log longer. So a shard counts
what its tree takes (inodes, names, extents and link targets), and the server works out from that what it would need at the worst moment of a checkpoint. Resident memory is a second
limit, for whatever else grows. The count is an estimate, set to come near the 156 bytes a file that were [measured at full size](../../measurements/full-size.md).

With the usual 64 MiB between checkpoints, a disk of 512 MiB and a few shards would be full while empty. So a server on a small disk writes checkpoints sooner.

## Seen

`end_to_end/space.rs` runs two jobs that make 4,000-byte symlinks, against a follower with 600 MiB of memory, and then against one with a disk of 512 MiB. Both get `ENOSPC`; a third
mount lists exactly what they were told they had made; nobody is evicted; `rm -r` ends it. In one run the small server's peak was 511 MiB. It has not been tried
under a real cgroup limit, nor at the farm's speed. Servers report every 50 ms, and what is added meanwhile comes out of the reserve.

## ENOSPC that outlasted its cause

With 100,000 long symlinks, and one server's disk filled to 400 MiB free by another program, removing them all brought no room back. "Room comes back as soon as files are removed" was
true only of disks that could also afford the old checkpoint. There were four causes:

1. **Only the log's growth made a checkpoint due.** Removals are small records, so the 400 MB checkpoint of an empty tree stayed, and the server kept room for it and for a log half as large again.
   Now the part of a checkpoint that has been removed counts as log. The disk then holds a fixed multiple of the tree, and the room no longer depends on the last checkpoint's size.
2. **Logs were fitted to the disk once, at the start.** Eight shards that began on a large disk went on claiming 768 MiB for logs. They are now fitted at every assessment.
3. **No checkpoint was written with under 64 MiB free,** not even the tiny one that would free hundreds. The first 4 MiB of one may now be written down to the log's own reserve.
4. **Trimming freed nothing.** All shards share the log's files, and `raft-engine` moves more than 32 entries of an idle shard out of an old file only at the tenth purge. We purged once for each trim, so 388 MB of
   dead files stayed. Now purges are repeated while dead files take more than is free. Doing that always would copy the busy shards' logs for nothing, and doing it without room for the copy would stall the server.

The first two are the reported case. The third was found by reading, and the fourth when the test gave the idle shards some history. `end_to_end/space.rs` runs it with 400 MiB free, and with 56.
