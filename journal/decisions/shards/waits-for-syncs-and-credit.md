# The waits for a sync, a shared name and credit

**Problem.** With 3,900 workers on 16 real servers, a sync took 0.37 to 0.45 s at the median, a [shared name](waits-for-shared-names.md) 41 to 47 ms, and writes waited 8 to 12% of the time for their shard.
By the reports' histograms, workers spent 44 to 58% of their time waiting for shared names, 15 to 23% in other names and writes, and 3% in syncs. So names matter most.

Three commits were tried, and reverted before the simulator's long searches had run. The first two [are back, each changed](#what-was-kept).

| Commit | |
|---|---|
| a1eef72a | A session counts as busy for 4 to 8 s after a large batch, and not for 1 to 2 |
| 95879b6d | A grant is logged between beats if the pipeline has room, and is not gathered |
| dcc62bef | The bits of `DEPUTY_TRY`, for the table below. Bit 16 is not safe |

## Where the time goes

The steps are from the code, and their times are estimates for the real machines. No call was followed with timestamps, and the metrics saved from those runs are empty. A round trip there is about 5 ms. We take a commit to be 12: a round trip, two beats of Raft's links, and a sync of the log.

| A name, mean ms | Early grant | Logged grant |
|---|---|---|
| Two round trips, by way of the home, and the workers' turns | 13 | 13 |
| The shard's beat | | 8 |
| The commit | | 12 |
| The verdict on other sessions' batches | 6 | 12 |
| Gathering | | 5 |
| Sum, and the floor | 19; 10 | 50; 18 |

Workers waited 18 times in 25 creates, though only half of those have random names. So they often write no other name in the directory, and we put logged grants at 60%. The measured quartiles were 26, 41 and 68 ms.

A sync has three stages in turn, and each waits for the slowest of the shards of the worker's tree and scratch directories:

1. It asks the index about its last bytes. That takes three beats: its shard's, shard 0's, and its shard's again. About 80 ms.
2. It saves its batches, with a beat and two commits. About 80 ms.
3. It gives back its names, which must follow a batch with resident bytes, and asks `Intent::Finish`. About 60 ms.

That fits the measured peak at 200 to 300 ms. The floor of these stages is about 65 ms. An answer that names shared packs also waits for a roll call, and in a crowd those are up to 400 ms apart. That probably makes the tail, but it is not measured.

**A quarter to a third of those syncs were the last ones,** which all workers make at once. Their medians were 0.85 and 0.61 s. In the other periods of 5 s the median was 0.22 to 0.60 s, and p99 was 0.5 to 1.4 s.

**Credit.** A batch with contents stays open for 1,024 records or 2.6 s. The shard forgets a busy session after 1 to 2 s, and its next renewal then cuts its credit to as few as 256 records. The worker's next call waits until the open batch is saved.

## What each change gains

`scripts/in-memory scripts/bench-packets DEPUTY 16 32 21 --sessions 640 --files 5000 --rate 450 --threads 12`, on 32 cores, built without LTO, in turn with d552b967. A preloaded library added 5 ms to each `fdatasync`. No answer was wrong, and nobody was evicted.
The rows are from two series. The first minute of each was much slower, for a cause that we do not know, so the first figures of the first, second, fifth and sixth rows say little.

| Bits | | Shared name, median ms | Sync, median ms | Other names that waited (p99 ms) | Thousands saved a second | Segments into a server, a second |
|---|---|---|---|---|---|---|
| | d552b967 | 108; 59; 58 | 397; 274; 274 | 3,820 (942); 4,248 (647); 4,190 (524) | 122; 182; 186 | 3,930; 5,810; 5,730 |
| 1 | Credit is kept | 67; 58; 58 | 299; 274; 283 | **2,937 (459); 3,215 (164); 3,176 (168)** | 163; 188; 187 | 4,840; 5,760; 5,710 |
| 2 | Grants between beats | 53; 52; 52 | 299; 270; 274 | 4,299 (721); 4,230 (582); 4,316 (573) | 186; 189; 191 | 5,860; 5,810; 5,880 |
| 4 | No pauses on trunks or to mounts | 59; 57; 57 | **223; 219; 221** | 4,217 (623); 4,216 (492); 4,167 (565) | 185; 189; 190 | 6,360; 6,490; 6,370 |
| | d552b967, second series | 99; 58; 58 | 414; 266; 279 | 3,953 (901); 4,251 (696); 4,234 (598) | 131; 186; 185 | 4,010; 5,770; 5,760 |
| 10 | As 2, with 8 entries in flight and not 4 | 52; 45; 45 | 299; 270; 270 | 4,238 (664); 4,273 (557); 4,282 (623) | 179; 198; 198 | 5,400; 6,320; 6,360 |
| 26 | As 10, and grants wait for no verdict on others' batches | **30; 31; 30** | 283; 279; 270 | 4,459 (655); 4,529 (549); 4,579 (639) | 204; 207; 208 | 6,220; 6,300; 6,360 |

**Wrong guesses.** The pauses of homes are only a fifth of a sync, so marks on awaited batches would gain no more there. What such marks would gain by passing the shards' beats is not measured. And the wait for a verdict is not rare: with slow commits it is the largest step of a name that we took out.

## What was kept

**Credit (8ca2e43e).** The first version also divided the total among the senders of 4 to 8 s. Thousands of workers send a large batch to a scratch directory's shard now and then, so a busy session's share could have fallen to a quarter there. That is by reading, and 640 workers would not show it.
Now the senders of the last second share the total as before, and those of the last four share it again. A session gets the larger share. So nobody has less than before, and the backlog grows by one total at most.

**Grants (d9749410).** Eight entries in flight would also have changed every shard that has no beat, whose commands would gather into smaller entries. So the limit stays at four, and entries that are proposed between beats only for the arbiter have four places of their own.

The command and the slow `fdatasync` were as above, in turn with b937aa29. No answer was wrong, and nobody was evicted. The first run was slow again. The table above has what each change gains by itself, in its first form.

| | b937aa29 | Both changes |
|---|---|---|
| Shared name, median ms | 89; 58; 58 | **51; 46; 45** |
| Other names that waited (p99 ms) | 3,865 (836); 4,143 (606); 4,203 (520) | **3,168 (303); 3,315 (156); 3,295 (160)** |
| Sync, median ms (p99) | 332 (1,065); 291 (541); 279 (479) | 299 (664); 299 (582); 270 (467) |
| Thousands saved a second | 137; 184; 184 | 184; 194; 197 |
| Servers' processor time for a change, µs | 78; 62; 64 | 64; 63; 62 |
| Segments into a server, a second | 3,990; 5,780; 5,710 | 5,600; 6,120; 6,210 |

The peak with fast disks and no cap on the rate was not compared.

## What is left

- Let a grant on names pass the verdict safely. The leader needs the ranges that unchecked entries have freed, and the grant must not show what those did to the directory's attributes.
- Writes waited under 0.3% of the time here. So it is not shown that credit is the cause of the real machines' 8 to 12%. Three quarters of the other names' waits remain too, and are not traced.
- Neither change shortens a sync. Dropping the homes' pauses takes a fifth off its median for a ninth more segments, and is not known to help its tail, so they stay. Try a sync that skips the index for a few small files, and one that sends its names back with its last batch.

Later work [shortened syncs](shorter-syncs.md), and [the waits of writes](../contents/writes-that-wait.md).
