# A file with millions of extents stalls a mount

**How it showed.** An ordinary program wrote one byte to each block of a file, and had 9.6 million extents after five minutes. With a release build, on a machine with six runnable threads for each core:

| | It took | Another program's `fsync` on that mount waited |
|---|---|---|
| `SEEK_HOLE` | 2.9 s | 11.6 s, for as long as the calls went on |
| A write from each of two mounts in turn | 4.7 s for both | 3.0 s |
| A `stat` from another mount | 0.01 s | 0.01 s |

Nobody was evicted, but no recall was under way during the seeks, and each outlasted the patience.

**`SEEK_HOLE` is mended.** It searched for each extent in turn, under the core's lock. Each leaf of extents now knows whether it has a hole, so a search takes a step for every 128 to 256.
The test is `client: a_search_for_a_hole_does_not_look_at_every_extent`. It costs a pass over one leaf at each edit, and 8 bytes a leaf.

**The handover is mended.** A grant had all of a file's extents. While it was encoded, sent and decoded, that server's other replies to the mount waited, renewals too, and at about 60 million it would have passed 1 GiB.
They now [go ahead in parts](listing-is-one-reply.md), while the holder keeps the file. Leaves are shared between copies, so the shard's thread no longer copies them either. The test is `shard: an_answer_about_a_file_does_not_grow_with_its_extents`.

Each handover still carries every extent. Granting them by ranges would change all that takes a right on a file to mean its whole contents: reads, seeks, sizes in blocks, and finding the stale pages of a mapping.
