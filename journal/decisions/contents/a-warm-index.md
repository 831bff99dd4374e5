# A warm index, on a thread of its own

## The problem

On [the full farm](../../measurements/the-farm-through-failures.md#the-whole-run-c3ce021d), a change of shard 0's leader halved the rate for 7 s, and the loss of its server did for 25 s. No run on one machine had shown that, since a store in memory gives up its lists at once.

So `scripts/bench-faults` can now make each server's reads of the store slow (`scripts/far-store.c`), and can kill whichever server has the index. This has a tenth of the farm's files, an eighth of its packs, and a tenth of a server's 150 MB/s:

    scripts/bench-faults --sessions 120 --shards 8 --faults index --warm-up 130 --seconds 25 --far-store 20 15 --watch 1 \
        -- --files 20000 --rate 400 --threads 3

With d7f885f4 the seconds after the kill were at 59, 49, 56, 57, 51, 58, 60, 60, 57 and 53% of the rate. That is the farm's shape: the workers that are unpacking stop, and the others go on.

## What writers waited for

| | How it is known |
|---|---|
| **The lists.** The new leader had the lead within a second. For the next ten it put off 95% of all questions, since each had some hash that it did not know, and it was reading 510 lists. It stopped only at its limit of 10 s | The index's counters, for each second |
| Its roll calls took 200 to 300 ms meanwhile, against 1 ms before. They shared the store's threads with 128 reads of lists | The same |
| **A wave of reads.** Then it had 14 to 47 MB/s of packs read through, against 1 MB/s before. An inherited read's age was taken for a pause between questions, which brings the next read forward to 120 s. At full size that is 44% of 13 GB, twice over for the mirrors, on the nodes that roll calls need | The counters; the cause is from the code, and a test shows it |
| Copies fetched the times of reads twice a minute. So the packs of up to 30 s, which hold the newest revisions, had to be read before anybody was sent there. Those reads queued behind the wave | From the code |

The election itself, and the shared thread, were no part of the dip here.

## The options

| | |
|---|---|
| The copies send what they know to the new index | This was the plan. But a copy has only the places that it was asked for, with no lengths, and no whole list, which reads and mending need. The 39 copies of a farm would send up to 40 MB each, or need a protocol to share that out. And it changes the format. Not built |
| The lists go into shard 0's log | 40 bytes for each chunk in every checkpoint, and a change of format, for what the store already has. Not built |
| A new index calls all that it does not know new | After a restart of all servers, thousands of jobs would upload the same sources |
| Copies make their own roll calls while there is no index | They would gain the second of the election, which a writer's three batches of slack already cover. And each rule of soundness would run in forty places. Not built |
| **Each follower of shard 0 reads each list once, when the log names its pack** | Chosen. It needs no new message, and costs two small reads for each pack, and 40 bytes of memory for each chunk on two more servers |

The log also names the packs, so a new leader no longer lists the store first.
One that does lack lists now answers for the chunks that it knows, and says that the rest are coming. It waits only a second for the last sixteenth of the lists.

Copies now fetch the latest reads every 2 s, and all of them every 25 s. Reads that writers wait for have a queue of their own.

**The thread.** `IndexService` is a core beside the shard's, with the index or the standby in it. Notes from copies and results from the store go straight to it, and its answers go straight out. The shard tells it who leads and what the log says, and passes on its own clients' requests.
It has a clock of its own, which stands still only while its thread does. One thread is enough: see [what is left](#what-is-left).

## Why it is safe

The rule is still that an upload is spared only for bytes that a server has read and checked in the last five minutes, in a pack that a listing has shown unchanged since the writer asked, and whose write the store has confirmed.

1. **A standby keeps lists and nothing else.** No roll call, stamp or read survives a change of role, in either direction. So a new index judges a pack exactly as if it had just read the list itself: by a roll call that it began after the question, and by a read that is its own or is inherited with its stamp and its age.
2. **A list does not go out of date.** A shared pack's bytes never change, and within an era no name is used twice. A standby's list comes from the same reading of the signed header as a leader's, or from its own time as leader.
3. **A compacted pack's list is not used.** A pack is compacted only once every shard has logged its retirement, and a new leader has applied all committed entries before it takes the log's names. Only an override or a restore can undo a retirement, and each begins a new era. A standby then drops all lists, and the results of reads that were under way. Besides, a roll call looks for the first try, which compaction deletes.
4. **Only confirmed packs are shared.** The standby has only packs that the log names. For any other list that it reads, the index goes by the log as it was when it began. No earlier leader can add to that, and the index's own packs are open from when the store confirms them.
5. **Late messages do no harm.** An index that has yet to hear that its shard has stepped down is like a deposed leader, which never knew either. Its answers rest on its own roll calls and reads. If it names a pack that has been retired meanwhile, the batch bounces. That a pack is confirmed stays true, whichever leader logs it. Any retirement is safe, but one from an earlier index is dropped anyway.
6. **No inherited read looks younger.** The new index counts ages from its start, which is before it announces itself. A copy counts from its request. Sending fewer reads changes neither.
7. **Not waiting for a list is safe.** Bytes that are called new are uploaded.

`crates/index/tests/copies` and the standby's own tests cover 1, 3 and 7. The simulator runs the service apart from its shard, and delays the shard's messages to it on a server with a slow disk.
It loses, replaces and rots a pack whose list the standbys have, and then kills the leader. It must notice the planted bug `TrustStandbysList`, by which a new index takes such a pack for one that it has just written.

## Measured

These are single runs of the command above, on four cores of a very busy machine, and they were not repeated on a quiet one. The first is a release build, and the others are development builds. Single seconds vary by a fifth without any fault. No run had a wrong answer or an eviction, and `fsck` was clean.

| | Percent of the rate in each of the first ten seconds | Questions put off | Packs read through afterwards |
|---|---|---|---|
| d7f885f4 | 59 49 56 57 51 58 60 60 57 53 | 95%, for 10 s | 14 to 47 MB/s |
| With the standby, the thread and fresher reads | 109 97 95 99 105 105 98 83 107 108 | None | 4 to 39 MB/s |
| Also without the wave of reads (3facc41f) | 95 100 82 121 115 109 128 112 118 114 | None | 1 MB in 24 s |
| The same, but the server hangs (`--faults destroy --doomed 0`) | 42 111 96 128 104 118 97 74 98 129 | None | None in the first 7 s |

The second run had 88 and 74% in its 18th and 19th seconds, which was not traced. The third's rate before the fault was low, at 39,000 against 45,000, which flatters its percentages. The fourth's was 29,000, and five of its later seconds were at 74 to 89%.
The thread, the fresher reads and the second queue were not timed by themselves. Tests count what the last two save.

**The index's work.** `crates/index/examples/load.rs` in commit 3cf87e63 asks an index with 1.4 million chunks for 400,000 hashes a second, of which 260,000 are new and are then offered. It also asks a copy that knows 800,000 chunks. Most of the time went on waits for memory, one after another.
So each question's hashes are now looked up in a loop that does nothing else, where those waits overlap (d858eb61). These are two alternating runs of each, on the same busy machine, without encoding or the network.

| | Before | After |
|---|---|---|
| The index's share of a core | 0.60; 0.58 | 0.46; 0.44 |
| A copy's ns for each hash, on its shard's thread | 777; 849 | 328; 349 |
| A new leader enters a standby's lists, ms | 244; 261 | 229; 273 |

On 16 servers, before that change, the index's thread took 0.55 cores in a run that averaged 590,000 hashes a second. So one thread is enough for twice the farm, and the index was not divided.

## What is left

- **The change of leader has not been timed on many machines.**
- **Every answer that names a pack waits for a roll call.** With whole jobs on 16 servers those took 214 ms and began 400 ms apart, and workers spent 9% of their time in writes that waited for the index. Syncs waited 190 ms for it with small trees. The cure is the client's: it must go on writing meanwhile, and hurry a roll call only when a call waits.
- **One slow lane still holds up all writers.** With one slow node of the store, roll calls took 280 ms, and a farm fell from 4.3 to 3.0 million changes a second. A roll call for each lane was designed and not built. A whole job's batch touches 50 packs or more, and so all eight lanes 99 times in 100, and would wait as long. Uploading the slow lane's chunks instead would more than double the store's load.
  The cure to try is to list a pack's mirror, which is in another lane, when its first copy's lane is late. That needs the mirror's stamp in each read, and so a format.
- A new leader's packs make a second group of names, which takes a listing of its own. So a small farm's roll calls are 200 ms apart after an election, instead of 100. A full farm's are at their longest interval anyway.
- Claims and offers are still lost in an election, so a few chunks are uploaded twice. At twice the farm the index remembers them for only 2 to 4 s, by arithmetic.
- A replica that has just started takes about half a minute to read a farm's lists, by arithmetic. If it is elected sooner, writers wait for the rest.
