# Shorter syncs

**Problem.** In a crowd a `syncfs` took 250 ms at the median, where a round trip and two syncs of the log take 14. It went through the index, two commits and a handback in turn, and [each stage waited for several pauses](waits-for-syncs-and-credit.md) that are there to share packets.

The client now counts a sync's time by stage (`client/src/api/sync_stage.rs`), and the load generator reports the means as `mean_sync_ms_by_stage`. That costs nothing while no sync waits.

## The result

`scripts/bench-names DEPUTY small --cold`, in turn on 32 cores. The later build has all of the other work on names and commits too. The host withheld cores during the second run of d7f885f4.

| | d7f885f4 | 73e6bef6 | Goal |
|---|---|---|---|
| A sync's p50, ms | 244; 332; 248 | **82; 82; 85** | 80: just missed |
| Its p99, ms | 455; 606; 434 | 227; 236; 227 | |

| Stage, mean ms of the first run | Hashing | Index | Others' uploads | Own upload | Behind another shard | Saving | Giving names back |
|---|---|---|---|---|---|---|---|
| 73e6bef6 | 3.2 | 17.6 | 1.2 | 0.5 | 9.3 | 43.7 | 21.6 |

## What each change gains

These are **single runs on four cores of a machine with a load of about 100,** with one build and temporary switches:

    scripts/bench-names DEPUTY tiny --shards 6 -- --files 500 --sessions 200 --rate 100 --scratch-percent 8

Each row adds one change to the row above. Where there are two figures, the second is from a series 45 minutes earlier. Differences under 10 ms are within the noise.

| | Sync's p50, ms | Index; saving; names, mean ms | Segments for a change | Entries for 100 changes |
|---|---|---|---|---|
| None | 197 | 79; 77; 50 | 0.975 | 25.1 |
| A mark ends the pauses of homes and trunks | **127; 127** | 60; 51; 34 | 0.990 | 24.1 |
| The leader gathers no replies for that client | 125 | 53; 50; 35 | 0.987 | 24.2 |
| A mark brings one more round between two beats | **96** | 47; 47; 28 | 0.995 | 25.4 |
| A marked question gets its roll call sooner, and the index's answers wait for no beat | 91 | **27**; 44; 29 | 0.996 | 26.1 |
| A small batch skips the index within its budget | 91; 87 | 20; 45; 30 | 0.988 | 25.5 |
| With a home, a scratch batch rides after 1.5 s and not 0.5 | 78 | 17; 41; 25 | 0.989 | 25.3 |

The last change is meant for the busiest shard's thread, which takes many tiny batches: the real farm sent 58,000 a second in all, most with about three changes. By arithmetic it spares a quarter of them, and half on that shard. **That was not counted,** and its gain here is probably noise.

- **The mark needs no format.** It is `Attend(Waiting)`, which a client with a home never sent, and which older servers ignore. It follows the requests, so one serves all for a shard, and it cannot arrive ahead of a long batch. Only the copy's note to the index is new, and waits for format 11.
- **Its cost is bounded.** A shard has at most one extra round for each beat. A crowd's roll calls come at most four times as often, and a hurried one overlaps no other. A client without a home marks no sync, so clusters of five servers or fewer gain only the last but one row.

None of these changes what is saved, or when it counts as saved. Uploading is always safe, and a roll call that comes sooner still begins after its questions.

## What lost

- **Letting a large batch skip the index too:** 86 ms against 91, which is noise. At full size a worker can afford 16 MiB, so when all sync at once they would upload some 16 GB that the store has. That is arithmetic.
- **Making the directory's shard coordinate small transactions,** so that its names go back sooner: 80 against 91 in one series, and 90 against 87 in the other. Both are in 632434f5, which the next commit reverts.
- **Giving names back with the batch.** This would take out the last stage, and was not built. A batch with resident or shared bytes may bounce, and must then wait for the store. A handback behind it blocks all later ones. A release inside the next batch does not, but it ties up every name in its range, and the mount's own listings of that directory. Saved names must stay readable while the store is away. A safe form needs a record that gives up only the right to write names, and so a format.
- **Not waiting for the names.** Another writer's sync would then find this one still writing, and return. Nobody would bring back the directory's true times, which a sync promises.
- **Returning once a transaction's coordinator has saved it.** The mount would still count unsaved work after the sync, and a kill would report a loss. The stage is 9 ms. Not built.

**Wrong guess.** That most of a job's second syncs would wait for the transaction that removes its directory. That stage is a tenth of a sync.

## What stands in the way

Saving takes 44 ms where the limit is 14, and the names 22 where it is 0. Each stage still crosses four workers' turns and part of a beat, and waits for the slowest of a dozen shards. The second commit, for the leader's verdict, was not touched.
On 16 real servers a sync also waits for the busiest shard's thread and for [packets that queue](../../measurements/twice-the-farm.md).
