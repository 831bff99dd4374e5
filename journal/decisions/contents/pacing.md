# A store that is too slow

**The problem.** A client could have 128 MiB unsaved, or 8 MiB once an upload had taken half a second. So a store at a tenth of the writers' speed made them run, and then stand still for seconds, and
every sync and recall queued behind all that. With 4,000 sessions on one disk, syncs took 8 to 30 s.

**The rule.** What a sync waits for is what is on its way. So a client keeps on its way what the store has lately taken from it in 0.7 s: the bytes that ended during one upload, over that upload's time.
Batches are a quarter of that, so room comes several times a second.

- Each client adds 128 KiB. Without that any split of the store among clients lasts: in the scenario one of two writers kept 40% of its share.
- A quick upload can only widen the window. A small upload that had the store to itself says little about what the store could take.
- One late answer from a store with a long tail closes the window, and the next quick one opens it again. So no average is kept.
- Bytes that are found in shared packs widen it too, or a client that uploads nothing would stay slow.
- It starts at 16 MiB, and goes back to that after 5 s without an upload. Starting lower would cost every small job round trips to the store, and make `write` wait in an outage that it now rides out.
- A target of a whole second let a sync take over two, since a last batch comes on top. A store that takes over 0.7 s for every write, however small, gets a small window for ever.

The scenario `a_store_that_is_too_slow_paces_its_writers…` has two writers on a store that would take a full batch from each every four seconds. No writer stands still for a second, and syncs and listings take under two.

## What is left

- The first seconds. Thousands of clients that start together may each seal 8 to 16 MiB before any upload has ended.
- The smallest batch is 128 KiB, and a batch runs on to the end of its chunk. So 4,000 clients need a store that takes well over 500 MB/s to keep to a second.
