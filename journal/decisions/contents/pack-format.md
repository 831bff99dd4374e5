# Packs: blocks that prove where they belong

A pack must be readable in parts, never give wrong bytes, and be rewritten with holes under the same name while others read it.

The first plan was an index in each pack, which readers fetch, cache, and must somehow find stale. That is a request more for every
pack, and makes right answers depend on cache invalidation. Instead each 4 KiB block carries a checksum (XXH3, 8 bytes, 0.2%) seeded with
the cluster, the pack and the block's number. Whatever passes is right, however it was found. So a reader guesses that the pack is
whole, which takes one request, and reads the header only if that fails. A remembered header is just a better guess. Damage is
declared only when a block fails under the header of the same object.

The last block is always short, even if empty. Otherwise a pack cut off at a block boundary would pass for a shorter pack.

The block size is also the grain of compaction. 4 KiB is the median source file; no other size was tried.

## A missing object is not yet a dead one

`object_store` makes directories as it needs them. With the store's disk unmounted, uploads would have "succeeded" into the mount
point, and reads found their packs "gone". So `init` writes a marker, an upload to a directory counts only between two sightings of
it, and a pack is gone only if it is missed between two. Anything else waits.

Two sightings were not enough. With a tmpfs mounted over the store and taken away a thousand times a second, a write could go to the cover between them, and fsynced
files were lost. A directory store no longer uses `object_store`: each operation opens the directory once, finds the marker through that descriptor, and
does the rest through it too. A write then looks once more, in case a copy has taken the store's place. No descriptor is kept between operations, or a
store that had been moved away would go on taking writes. Test: `a_store_that_is_mounted_over_again_and_again_loses_nothing`.

## Reading ahead

Packs are fetched and cached a megabyte at a time. Read-ahead follows those segments, on into the session's next batch, and knows nothing of
files. 512 MiB in packs of 8 MiB, read in order 16 KiB at a time by one thread; two runs each, load 2 to 4, everything in the page cache:

| | Directory, MiB/s | Garage on loopback, MiB/s | Fetches waited for (Garage) |
|---|---|---|---|
| None | 1,485, 1,628 | 29, 29 | 512 |
| Window up to 16 MiB, stopping at a pack of unknown length | 4,496, 5,603 | 187, 191 | 136, 132 |
| The same, guessing past it (kept, e77887b) | 5,151, 6,430 | 218, 231 | 112, 118 |

Garage took about 35 ms for each ranged read. We did not find out why; it is close to a delayed acknowledgement.
Uploads, 16 at a time and synced: 1,704 MiB/s to a directory and 753 MiB/s to Garage. One of 4 KB: 1.9 ms and 6.8 ms.

## What is left

- A mount whose upload is stuck can answer no recall on that shard, because answers travel in the stream. Others then get `EBUSY`
  even for files that were saved long ago, and its own `rm` cannot make room in a full store. The first versions of two tests assumed
  otherwise. A release that overtakes the stream, for inodes that no unsaved record depends on, would cure the first half.
- Garage is tested with fsync on and killed under load, which is not a power cut.
- Each batch uploads its own bytes. Extents may share bytes within a pack, but nothing finds duplicates yet.
