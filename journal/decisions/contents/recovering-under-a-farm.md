# What a fault costs the index

## The problem

[The full farm](../../measurements/the-farm-through-failures.md) came back slowly from faults: 6 to 12 s from a power cut of the busiest server, 62 s from a destroyed one, and 47 s from a restart of all. And it [collapsed](index-under-a-whole-farm.md) when shard 0 kept changing leaders.
None of those runs recorded the index's counters. So the first step was a run on one machine that does.

All figures here are from single runs on twelve cores of a very busy machine, with seven servers and a store in memory. Counts for each question can be trusted there, and rates hardly.

## A farm that ages ten times as fast

    scripts/bench-faults --sessions 120 --shards 8 --faults none stall --warm-up 20 --seconds 110 --grace 18s --watch 10 \
        -- --files 20000 --rate 800 --ageing 10 --threads 4

Every file has been edited after 100 s, and a job takes about 70 s. It made 88,000 changes a second. At second 130 the index's server is paused for 1.2 s. The copies still sent a sample of each pack with each question.

| Second | 20 | 50 | 70 | 90 | 110 | 130 | 150 | 170 | 190 | 210 | 230 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Hashes for each question | 94 | 50 | 46 | 56 | 63 | 47 | 40 | 55 | 57 | 59 | 59 |
| Chunks offered, thousands a second | 5.7 | 5.2 | 4.6 | 3.6 | 5.4 | 3.6 | **20.0** | **8.4** | **10.2** | 5.5 | 4.0 |
| Shared packs | 219 | 353 | 403 | 448 | 477 | 504 | 543 | 466 | 424 | 452 | 468 |

**The guess that the index's work rises severalfold as sources age was not borne out at this size.** Once the copies were warm it rose by a third. But this farm has a tenth of the packs, and a copy's first misses hide some of the rise.
Nor was there a step when the first packs died: from second 160 to 180 a third of them were retired, and no answer was wrong.

**What did rise was the offers.** One election made them five times as many, and at least twice for a minute.

## Repeated offers

A client [repeats its last 256 offers](stored-once.md#an-election-between-two-jobs), two a second, whenever they may have been lost. That is after any election of the index or of its own shard, and after each change of its home.
A farm's worker makes an offer every few seconds. So by arithmetic, 3,900 of them send the new index 7,800 offers a second for up to two minutes, with several times the usual 130,000 chunks. Each further election begins that again.
It is of no use to them: the index remembers a million sightings, which is the last eight seconds of such a farm. The repeats only push out the claims of those who are uploading now.

| Option | |
|---|---|
| Clients repeat fewer, or only young ones | One worker that has unpacked a tree needs all of its own, and can't know of the crowd |
| A client that makes new offers repeats none | Those that wait for the index make none |
| The index ignores offers without a claim | They would still fill its inbox, which then drops questions |
| **Each shard's leader passes on only its share of 128 repeats a second** | Chosen. Up to 64 clients that are spread over the shards lose nothing |

No message had to change, since a large batch's first offer comes before that batch is saved. Offers of up to 64 KiB can come later, so they all pass.
With 200 workers on eight shards and a restart of all servers, the peak was 7,900 chunks a second against 10,100. Little more could be expected, as they repeat only 400 offers a second. With 400 workers and the index's server stopped, it was 10,100 against 17,000, from 3,000 before the fault. **The gain at full size is arithmetic.**

## One cold index for each fault, not two

The lead went back to the preferred server within seconds of each election.

| Option | |
|---|---|
| Wait some minutes | That only moves the second cold start |
| Keep the lead while the index is busy | The balancer takes a shard whose preferred server is fit to be on its way there. It would never take the lead from a slow server |
| **A leader with a busy index puts itself first in the placement** | Chosen. The log then says where the lead will stay, and a placement that comes later counts at once |

Busy is a hundred questions in a second. In the run above, server 1 kept the lead. The price is that the leads stay uneven until the balancer finds a move worth while.

**That was not enough.** With server 0 destroyed, shard 0 changed leaders a second time, 17 and 32 s later, in two runs of two. Its new server was now the busiest, and the balancer relieved it of its heaviest shard.
A shard that has moved should then rest, but the balancer runs on shard 0's leader, so each such move makes a new one that knows of no rest. It now passes over a busy index, unless that server is slow.
In a third run it moved shard 1 instead, after 17 s, and the index stayed for the whole minute.

## Long events

Two events grew with the catalogue. Both were bounded by reading the code, and tests count their work. Neither was timed.

| | Before | After |
|---|---|---|
| Growing the table of chunks | All entries moved at once, up to 3.7 million | 64 tables, whose shares differ so that they double at different times |
| Taking stock | Every pack that had gone out of use was withdrawn at once | About 33,000 chunks in a tick. Packs that are lost, damaged or retired still go at once |

## After all servers restart

The 47 s were measured before the results of roll calls [passed shard 0's queue](spreading-shared-packs.md#after-a-cold-start), and with all offers repeated. With 200 workers on one machine, the rate was first back after 7 to 12 s, with and without these changes.

At full size there is a further wait. No copy has survived to hand over the times of reads, so all packs in use are read again. That is 13 GB from eight store nodes, or 16 s at the least.
Writers waited for only 5 s of it, and then uploaded whatever was in the unread packs. Thousands would do so with the same bytes, on the nodes that the reads need.

| Option | |
|---|---|
| Log the times of reads | Their ages would rest on the wall clock across a restart, which weakens a guard |
| **Writers wait while the queue of reads moves** | Chosen, and not measured. They still give up 5 s after the last read that succeeded, and readers and syncs have their own limits |

## A destroyed server

**It was not reproduced.** `--faults destroy` stops a server and leaves its connections hanging. With 500 workers at three quarters of their cap, its two shards had leaders after 0.8 s, and no second of the next 36 was under 90%. That server did not have the index.
When the index's server was stopped, with 400 workers at 90% of their cap, the rate was back after 3 s in all three runs. Two of them had one later second of 86 or 87%.

The farm's own readings suggest that its 62 s were no outage. The rate had been 2.3 to 2.4 million for six minutes, 2.8 for the two and a half before the fault, and was 2.1 to 2.5 for the two after. One reading of 2.55 ended the 62 s.
What would last is that the dead server's shards need both of their other replicas for each commit, on hosts that withhold cores. Its mounts and its shards' writers also repeated their offers. Neither is proved to be the cause. Its errands are made again after a second or so, and lanes belong to no server.

## Added shards

A job stays on the shard where it began, and new jobs are spread evenly. So an added shard has its share after the length of one job.
With jobs of about 33 s, two added shards had 8%, 30%, 90% and 105% of the others' changes in four spans of 9 s. The farm's twentieth was after a quarter of a job, which fits. Nothing was changed.

## The override

It took 8 s for each shard. An override asks all servers twice, and each time outwaits the silent one for 3 s.
A shorter wait would weaken the check that a server which is named as stopped does not run. So eight shards now wait together, and only take turns at recording the override in the store.
With twelve shards and one hung server of three, the last order was given after 15 s instead of 76, and all served after 40 s instead of 101. That is one run of each, and `fsck` and the files were right after both.
