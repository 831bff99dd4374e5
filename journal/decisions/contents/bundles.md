# Many small packs as one object

## The problem

A file that is moved from a scratch directory into a job's tree keeps its bytes on the scratch directory's shard, usually in a resident pack of its own. At 2 million changes a second the farm makes 2,000 such files a second, and a million are live. The busiest directory has a fifth of them, which is 1 GB.
At that limit its shard shelved each as an object: up to 420 writes a second, with two reads and a deletion each, on one prefix. [A store node answered with 429](../../measurements/where-the-time-goes.md#the-full-size-c956becc).

## The options

| | |
|---|---|
| Allow more memory | It moves the limit, and each checkpoint carries those bytes |
| Point the extents at the large object | Readers hold them, so that takes recalls |
| Append the others to the first pack's object | Two leaders' tries would then differ, and any try must do |
| **The shard keeps each part's place in the bundle** | Chosen. A part of 4 KB then takes about 350 bytes of memory |

A reader already asks the shard for any resident pack, and is now told a place in the bundle. Clones never borrow resident packs, so no hold is involved.

- **The collector** sees a bundle as a private pack, whose references are the parts that the shard lists. So it deletes and compacts bundles with no new rule.
- **A bundle's name** has its leader's number, and a rising one. It stays untouched until the log has it, a later one, or a later leader. So any snapshot will do, however old. A failed write is logged too, with no parts, so that it can be collected.
- **Dead parts** are found by the sweep that resident packs have. That runs by the log's time, so the leader keeps that going until each part has been looked at since the last change.

A shard bundles only while it has 64 resident packs. Otherwise a lone small file would cost a question at every read, for no saving. Shelving now begins at 256 MiB at most, instead of 1 GiB. The size at which clients upload instead stays, since open packs can't be shelved.

## Measured

In the simulator twelve such files make one object, which goes with the last of them. Two thirds of the leaders in its random runs bundle every small pack. On real servers with MinIO, 80 small files of 80 jobs and a short farm's leftovers made 4 bundles and 36 single objects. All 80 were read back right, and `fsck` was clean. No farm has yet run long enough to need bundles.

## Through failures

A script ran on three real servers with MinIO, once. Eight mounts made, appended to, overwrote, cut and removed small files, and read each other's. A ninth kept the shard over its limit, and the servers were killed nine times in turn. That made 8 bundles.
A new mount read all 1,005 files right, and so it did a clone of them. After 92% were removed, and another kill, the bundles shrank from 2.85 MB to 0.48. The rest was right then, after an override with two empty disks, and after `release-packs`. `fsck` was clean each time, and the bundles went within 12 s of their last files. No test in CI does this.

## Mended since

- **[A log kept memory for every sync.](../../bugs/contents/bundled-log-keeps-every-sync.md)**
- **`fsck` named the wrong object for a bundle that was missing or damaged.** It found the files, but named their resident packs, which never were in the store. It now reports the place in the bundle (`a_file_whose_bundle_is_missing…`, on a real server).
- **A dead part could stay while its shard was idle.** One that lives only because its batch may yet be applied dies with its session, and that started no sweep until the tree next changed. The tree's version now counts ended sessions too (`a_bundled_part_whose_batch_was_aborted…`).
  The simulator's audit could not see that, since it took a shard's word for which bundles are needed. It now goes by the files.

## What is left

- **While a bundle is being written, each tick walks all small packs that are due.** By reading, that is many only if the store is slow or a server is full. It should stop after a few thousand.
- **Each read of a bundled file asks its shard's leader.** A client remembers that a pack is shelved, but not a place in a bundle.
