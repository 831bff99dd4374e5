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

## A store that is short of requests

[On 90 machines](../../measurements/where-the-time-goes.md) a durable Garage took about 450 writes a second in all, with its network and processors mostly idle. Each of 4,000 clients had one upload in its queues, so each took seconds, whatever its size.
Clients took that for a narrow link, and shrank their packs to 270 KB on average. That made nothing quicker, and cut the throughput in proportion.

Now a client whose uploads take over 2 s compares two slow ones of clearly different sizes. If the time grows at least as the square root of the size, it shrinks its batches, and otherwise it doubles them, up to the full 8 MiB.
The square root is where throughput over delay is highest. In a model of 4,000 clients, with times that vary by a third (means of 50 seeds; MB a second, and the seconds of an upload):

| The store takes, each second | Before | Shrinking at once to what fits 2 s | By a quarter | **By half** |
|---|---|---|---|---|
| 450 requests, 2,000 MB | 75; 8.9 | 1,220; 10.3 | 1,293; 10.5 | **1,674; 11.0** |
| 1,800 requests, 1,300 MB | 325; 2.2 | 1,003; 2.6 | 1,013; 2.6 | **1,081; 2.7** |
| Any number, 200 MB | 201; 2.8 | 201; 3.4 | 201; 3.4 | **201; 3.9** |

So the price is a longer upload on a store that is badly short of bandwidth, since noise sometimes makes a batch grow. The model shares bandwidth equally, as TCP does.
A store that queues all clients' bytes in one line would look short of requests to each client, and would get large batches and long waits, at the same throughput.

## What is left

- The first seconds. Thousands of clients that start together may each seal 8 to 16 MiB before any upload has ended.
- The smallest batch is 128 KiB, and a batch runs on to the end of its chunk. So 4,000 clients need a store that takes well over 500 MB/s to keep to a second.
