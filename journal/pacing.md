# A store that is too slow

**The problem.** A client could have 128 MiB unsaved, or 8 MiB once an upload had taken half a second. So a store at a tenth of the writers' speed made them run, and then stand still for seconds, and
every sync and recall queued behind all that. With 4,000 sessions on one disk, syncs took 8 to 30 s.

**The rule.** What a sync waits for is what is on its way. So a client keeps on its way what the store has lately taken from it in a second: the bytes that ended during one upload, over that upload's time.
Batches are a quarter of that, so room comes four times a second.

- A quick upload can only widen the window, and a slow one only narrow it. A small upload that had the store to itself says little about what the store could take.
- One late answer from a store with a long tail closes the window, and the next quick one opens it again. So no average is kept.
- Bytes that are found in shared packs widen it too, or a client that uploads nothing would stay slow.
- It starts at 16 MiB, and goes back to that after 5 s without an upload. Starting lower would cost every small job round trips to the store, and make `write` wait in an outage that it now rides out.
- A target under a second was rejected, since a store that takes that long over every write, however small, would get the smallest window for ever. One that takes over a second does now.

The scenario `a_store_that_is_too_slow_paces_its_writers…` has two writers on a store that would take a full batch from each every four seconds. No writer stands still for a second, and syncs and listings take under two.

## What is left

- The first seconds. Thousands of clients that start together may each seal 8 to 16 MiB before any upload has ended.
- The smallest batch is 256 KiB, and a batch runs on to the end of its chunk. So 4,000 clients need a store that takes about 1 GB/s to keep to a second.
