# Less work for a change

**Problem.** With 4,000 sessions, 46539c7 saved 555,000 changes a second with contents, at 22 µs of the servers' time each, and 1.0 to 1.4 million with empty files. The goals are 1.3 million at 9 µs, and 3 million.
Since then syncs had got slower, and blocking round trips for a change had risen from 0.028 to 0.044.

**Method.** The machine had a load of 250 on 32 cores. So each step was judged by one *pair*: two clusters of 2 shards, at the same time on the same 4 cores, with disks in memory, and one binary with the step on and off.
The job was `farm --sessions 600 --files 1000`, and the figures are for its third ten seconds. Trust the counts more than the times.

| Step | Job | For 1,000 changes | Servers, µs | Clients, µs |
|---|---|---|---|---|
| A sync leaves a directory to its other writers | empty | 43.0 → 26.5 queries | 11.2 → 10.2 | 5.5 → 5.0 |
| No read-ahead beside shared directories | empty | | | 0.36 → 0.07 in planning, from two profiles |
| Beats | empty | 1.96 → 1.72 entries; 104 → 65 wake-ups | 9.5 → 8.7 | 4.6 → 4.2 |
| Credit for those who use it | contents | 8.3 → 7.4 large batches | 39.3 → 34.7, with the next | 19.3 → 16.7 |
| lz4 with an acceleration of 8 | contents | | 0.53 → 0.34 in lz4 | |
| Removed files' names go back together | | not measured by itself | | |

## The regression

A sync [gives its names back](../rights/times-that-tools-compare.md), so that a finished directory shows its true times. A worker has names in about twenty scratch directories at each sync. It saved its work, then released those, and then
asked about each directory: three round trips in turn, and 15 of the 43 queries. Nearly all were answered "somebody else still writes here".

| Option | |
|---|---|
| Keep the names where others write, and have the last writer recall them | A sync would wait for a dead mount, and have it evicted. Not built |
| Keep them under a promise that the directory shows the present for a while | The shard must still hear who has synced, and who has begun again. Not built |
| Put the releases into the batch itself | Any path through those directories would wait for its upload. Not built |
| **Release right behind the batch, and let the confirmation say where others still write** | Chosen. Only a directory's last writer asks. If a confirmation is lost, the client asks as before |

The median sync went from 274 to 188 ms, and round trips are back at 0.028. The first form also stopped believing that such a directory is changing, though it had just heard that it is. Two scenarios caught the extra `stat`.

A second cause was hidden behind the first. A directory that has been released is not cached, so nothing showed that it was shared. Misses on scratch directories looked like a walk of their parent, and each searched the cache for siblings to take whole.
Now a grant of names ends that streak.

## Beats

A leader proposed as fast as commits returned, so the log, the links and the wake-ups took whatever time there was.

| Option | |
|---|---|
| A least interval between entries | Each batch waits for it twice, since its verdict needs an entry too, and each request still wakes the shard. Not built again: it had gained 7 to 19% at 46539c7 |
| Each request may wait for a part of the time since its client's last | The quickest of thousands sets the pace: about 1.4 ms in the farm, by arithmetic. Not built |
| **Take input on a beat, and run each round at full speed** | Chosen |

A shard has a beat only while 256 clients have sent it work within a quarter of a second. It is at most a twelfth of their mean time between requests, and 8 ms. So a lone sync waits for nothing, and one in a crowd waits 4 ms on average.
The beats of a server's shards fall together, so they share syncs and packets. Its workers turn four times in a beat. Those naps spare the clients too, since on one machine a sender pays for the wake-up.

## Credit

A batch over 1 KiB made its session one of those that share 2¹⁸ records. A resident 4 KB temporary file did that, so on a scratch directory's shard 4,000 workers had 65 records each, or sixteen files for a batch.
Now only bytes of the tree count. A larger total would shrink the windows on small servers, and lengthen the queue that a sync waits behind.

## One huge directory

`rm -rf` of 5 million entries ran at 459 a second, with one query for each file, and of 2.4 million at 12,500. By reading: beyond 590,000 entries no directory is granted whole for a change. What kept the smaller one quick was
a right to read it, which let the mount name the files to fetch. A mount that has only had a glimpse knows no neighbours.

Granting it whole would send all entries again, to a cache that holds a million. Instead a lone writer that keeps missing there gets a *stretch* of up to 512 entries, with their inodes.
In the simulator 2,000 removals took 4,002 queries, and now take under 80. Removal in reverse or random order gains little. It was not timed on a real directory of that size.

## On 32 quiet cores

`scripts/bench-case farm --empty --sessions 4000 --seconds 20`, in turn. No answer was wrong, and nobody was evicted.

| | 59998069, before | c36a9926, with all the steps above |
|---|---|---|
| Saved a second | 1,050,000; 1,106,000; 1,342,000 | **498,000;** 1,281,000; 1,374,000 |
| Servers, µs for a change | 13.6; 12.6; 11.0 | 18.3; 10.9; 10.5 |
| Clients | 9.7; 8.4; 7.7 | 10.8; 7.3; 7.1 |
| Sync p99, s | 0.85; 0.94; 0.85 | 2.0; 0.51; 0.48 |
| Round trips for a change | 0.037; 0.037; 0.035 | 0.034; 0.028; 0.027 |

**A dip in the third second became a stall,** of five seconds at 10,000 a second in the first run. That is about when workers learn the prefix `tmp.`. Waiters that all want one prefix got it in turn, each by a recall from the last,
and beats make each turn longer. A test shows that convoy, and a prefix is no longer granted over another waiter's name. That it caused the stall is inferred: the benchmark was not run again.

## The roofline

Three million a second on 32 cores allows 10.7 µs for servers and clients together. The better runs take 17.6 to 18.2, so **the goal is missed by over half.** The tree alone takes 0.5 µs on each replica, so the servers are at seven times their floor.

In a profile from before these steps, applying took 3.8 µs of the servers' 8.7: 0.3 to decode, 0.6 to authorise, 1.6 to change the tree, and about 0.7 for rights on names. No function had over 5%. We put each trim that we could
see at 1 to 3%, such as one search of a leaf for both the check and the change, and built none. A record for a whole directory would remove most of it. The next cost is packets: 200 segments for 1,000 changes.
The next serial limit is the thread of the shard with the busiest scratch directory.

## A follower's beat

At first it began at 256 notes a second. With the link between two leaders down, four mounts that synced each change across shards then made 260 a second, where they had made 740 without beats. It now begins at 1,024. The farm has not been timed since.

## One search for a check and its change

A later profile, of `farm --sessions 1000 --files 2000` with contents on 8 busy cores and 4 shards, at 236,000 a second. Each figure is µs for a change, on all three replicas:

| Batches | Rights on names | Leading, and the index | Shards' wake-ups | Log | Links between servers | Clients' sockets | Checkpoints | Store and collector |
|---|---|---|---|---|---|---|---|---|
| 3.7 | 1.0 | 1.1 | 0.8 | 1.9 | 1.5 | 2.3 | 0.4 | 0.5 |

An entry is now checked and changed in one search, and the removal of a file that nobody else knows of skips the general way. Batches fell to 3.1, in one run in which the sum stayed at 14.4.
So a record for a whole directory could save a fifth at most, at the price of a second form of each check. It was not built: [packets](fewer-packets.md) limit the farm on many machines.

## On 32 cores again

`scripts/bench-case farm --sessions 4000`, in turn with 46539c7. Each cell has thousands saved a second, and the servers' µs for a change. No run whose report was kept had a wrong answer, a failed call or an eviction.

| | 46539c7 | Newer | |
|---|---|---|---|
| `--files 2000`, 35 s | Lost to a slip in the script | 649, 621, 703; 17.6, 18.3, 16.3 | Before scratch directories moved at their first entry |
| `--empty`, 15 s | The same | 1,439, 1,479, 1,569; 9.6, 9.3, 8.8 | The same build. About 2,000 in its last five seconds |
| `--files 2000`, 30 s | 342, 380, 423; 30.8, 27.5, 26.0 | 429, 413, 587; 21.3, 22.1, 17.3 | a3407fd5. The host withheld up to a fifth of the processors, more of the older build's |
| `--empty`, 12 s | 822, 856, 1,090; 13.7, 13.6, 11.9 | 1,243, 1,447, 1,310; 10.2, 9.4, 10.0 | The same |
| `--files 10000`, 20 s | 446, 495, 532; 25.4, 22.4, 21.4 | **425**; 20.8 | 7436b6d0. Two reports were lost |
| `--no-repeats`, 6 s | 113, 73, 87; 53, 55, 51 | **95, 66, 62**; 47, 102, 101 | The same build. In the last two the load generator ran out of open files |

`replay` took 2.5, 2.4 and 2.4 s at a3407fd5, against 5.2, 2.9 and 2.6. With `--files 2000`, syncs took 0.61 to 0.87 s at p99, against 2.2 to 3.4.
**The goals of 1.3 million, 9 µs and 3 million are missed, and the last two rows are slower, for a cause that was not traced.** The servers are at eleven times the tree's own 1.5 µs.
And 1.3 million allows 25 µs for both sides, of which the clients alone take 20 to 27.
