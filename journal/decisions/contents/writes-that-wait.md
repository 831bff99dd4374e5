# Writes that wait for the index or for credit

**Problem.** With whole jobs on 16 servers, workers spent 15% of their time in writes, and a quarter of the time of unpacking. Once names were quicker it was 32%: 11 for the index, 11 for others' uploads, and 8 for the shard.

## The causes

These were found by reading, and the first two were then shown on one machine.

1. **Bytes that needed no upload counted as a backlog for the store.** Once a batch is half a second old, a client may have only 8 MiB. A crowd's answer takes about that long, so a worker stopped once for each batch. The bytes counted before the first answer, and again from the search's end until the batch was saved.
2. **A batch that was told to wait paused for a second,** whoever waited behind it.
3. **Any batch of 22 records made its session share the shard's credit.** On the shard of a busy scratch directory that can be thousands of workers, so a job whose tree is there got as few as 67 records.

## What was done

- Bytes that have been found never count. Up to two batches of unanswered bytes don't either, if most of the last batch needed no upload and the index has answered within a second. That is the allowance which others' uploads had already, and they share it. Found bytes were [limited again later](../../bugs/contents/found-bytes-pile-up.md), since they could keep a reader waiting for over a minute.
- The oldest search asks again at once when a call waits for room, or when half of the credit is used. It marks its question, which [brings the roll call sooner](../shards/shorter-syncs.md). It gives up no sooner, so no more is uploaded.
- Sessions that send 128 records within two seconds share one more total of credit among themselves. Nobody gets less than before. If all are such senders, the shares are as before.

## What each gains

These are **single runs on four cores of a machine with a load of about 90.** A temporary switch kept a crowd's roll calls 400 ms apart, as they are at full size. The cluster began empty.

    scripts/bench-names DEPUTY tiny --cold --seconds 20 --opens 5 --shards 2 --disk-us 600 -- --files 200000 --sessions 12 --rate 1500 --scratch-percent 0 --threads 3

| | Percent of the time in writes: index; others' uploads | Changes a second, of 18,000 offered | MB uploaded |
|---|---|---|---|
| Neither | 7.7; 14.9 | 14,700 | 1,274 |
| Spared bytes don't count | 5.9; 8.1 | 16,400 | 1,312 |
| A blocked write asks again, with a mark | 4.5; 0.4 | 17,600 | 1,341 |
| Both | **2.7; 0.1** | 17,900 | 1,338 |

In those runs the found bytes still shared the allowance of two batches, and nothing asked before a call had to wait. **Those two later steps, and the credit, were not measured by themselves.** Only a test of the core shows the third cause: 4,000 light senders leave 100 heavy ones 2,621 records each, in place of 65.
On the real servers the wait for the shard rose from 1 to 8% with that cure in, as the rate rose by half. So it was not the main cause there. Credit that batches use up while they wait for the index probably was.

The scenario `a_writer_of_known_bytes_waits_for_no_roll_call…` waited 2.4 s of 5.6 while the guess was not in force, and waits none with it.

## What it costs

- A recall flushes the same credit as before, and needs no upload for found bytes. But if the index falls silent, a reader may need up to 16 MiB more uploaded than before, by a client that has been finding its bytes.
- A new era uploads every unsaved batch whole. A client may now have all that its credit allows in found bytes, up to 128 MiB, also while one of its uploads is slow.
- A shard's backlog can be three totals of credit in place of two, beside the idle sessions' shares.

**A bug of the first version.** The simulator's seeds 489, 1088 and 500000285 found a write that slept though a new search had made room for it. cc82f10e wakes it.

**Wrong guess.** Syncs of up to 780 s in the long run looked like chunks that nobody copied, and then like retries that were never listed. The generators' logs showed a drive of the store that was full.

## What is left

A worker's credit is about 2,600 records on a shard with a hundred trees, or 1.7 s at 1,500 changes a second. An index that takes longer still stops it. So does one slow prefix of the store, since every roll call lists all lanes.
