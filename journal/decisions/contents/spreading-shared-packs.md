# Shared packs on many servers and many prefixes

## The problem

[At the full size](../../measurements/where-the-time-goes.md#the-full-size-c956becc) workers waited in `write` while most of the store was idle. By arithmetic, the benchmark's three trees of 200,000 files must cost this:

| | |
|---|---|
| Sources in use | About 13 GB, in about 4,000 packs |
| New sources | 10 MB/s, and at the start as fast as they are unpacked |
| A copy | Reads them, writes them and reads them back: 120 MB/s through one server for the 40 that were copied |
| Reading each pack every 120 s | 110 MB/s |
| Roll calls | Up to 10,000 keys listed a second |

All of that went through shard 0's leader, which takes about 150 MB/s, and one store node, which takes 100.

**How that made writers wait.** A stale pack was not the cause: a read that is two minutes old still counts, and holds no answer. The reads took the node's bandwidth from the copies and the roll calls. Every answer waits for a roll call, and a batch that lacks one chunk waits for its copy.
A writer may be three batches ahead of those. A client that has had no answer for ten seconds uploads the whole batch, which probably explains the 1.31 times the new bytes.

## The options

| | |
|---|---|
| An index for each server | Undoes [one index](one-index-with-copies.md), and multiplies the roll calls |
| Servers pass the work on below the cores | The simulator would not see it |
| **The index sends errands to the shards' leaders** | Chosen. Those that have just asked it are known to be alive, and the notes exist |
| Heartbeats for errands | A server that can't reach the store would beat for a minute. **A deadline** of three times the slowest recent job covers that too |
| Spread the packs by their last digit | No listing can select that |
| **Eight lanes, by a first letter** | Chosen. A roll call then takes a listing for each, so a further lane is used only for each 32 packs |
| Trust a read for the whole five minutes | A minute is the margin for an earlier leader's result. It would save a fifth, and was not built |
| **Read again at 215 s, less twice the longest pause between questions** | Chosen. A busy pack is read 44% less, and one that is asked for every two minutes still keeps nobody waiting |

A crowd's roll calls also overlap less while all of them are slow. And a batch that lacks at most a sixteenth of its bytes uploads those after 2 s, or after eight times as long as its client's last upload took. So on a store that is slow for all, it still waits.

The index's table of new chunks was a B-tree, because clients choose the keys. It is now a hash table, with keys that are salted by the leader's clock. A new chunk, asked for and then offered, took 0.72 to 0.82 µs instead of 2.2 to 2.6, in three runs each on one busy core. The farm has about 130,000 a second.

## Measured

`LOCAL=1 scripts/bench-machines` in a network namespace, on four cores that were compiling meanwhile, with development builds. There were six MinIO nodes, of which all but the marks' could send 10 MB/s, and three servers.
The load was a tenth of the trees: `--sessions 100 --files 20000 --rate 300 --seconds 280`, so 30,000 changes a second at most. The window was not shortened. It is one run of each, and the parts were not measured apart. No server's link was capped, so the gain is the lanes', and that of the errands is not shown.

| | Before | After |
|---|---|---|
| Saved a second | 21,700 | 27,600 |
| Workers in `write`, for the index; for others' bytes | 8.9%; 13.0% | 2.3%; 3.1% |
| The same, from second 120 to 180 | 15%; 20% | 0; 0 |
| `write` that waited, p99 | 12.5 s | 4.1 s |
| Sync, p99 | 25 s | 5.6 s |
| A roll call; a copy; a read | 0.51 s; 3.9 s; 3.4 s | 0.16 s; 1.05 s; 0.40 s |
| Sent over new bytes | 1.17 | 1.06 |
| Stored at the end, after 97 and 145 jobs | 3.1 GB | 2.4 GB |

The waits that are left are in the first 110 s, while all sources are new and four capped nodes carry them. Of 1,109 errands, one was made again.

## After a cold start

On 16 servers with 3,900 workers, writes waited for the index 0.03% of the time. But after all servers had lost power, it was 11 to 42% for 40 s. Roll calls then took a second on average, while the store's nodes were idle.
Their results stood in the queue of shard 0's requests, which waits while that shard is full. They now pass it. That this was the cause is read from the code, and has not been measured.
Two other things add to the index's load just then. Each client repeats its last 256 offers, two a second. And for 30 s each question also takes a detour, and is answered twice.
