# Many readers of one tree

**Problem.** Every worker of a farm reads the same toolchain. A shard kept a list of sessions for each inode, so 4,000 readers of 50,000 files
would have cost each replica 4,000 × 50,000 × 4 bytes, or 800 MB.

**Options.** The sizes are for that case, on paper.

| | MB | |
|---|---|---|
| One right over a subtree | under 1 | A new kind of right. Each grant for writing must look at ancestors, so every file needs a parent pointer: 8 bytes for each of 850 million. It covers neither hard links nor directories on other shards, and a write to one file has every reader purge the tree |
| One right over a directory's files | 60 | The same pointers. Linux's tree has a directory for every 15 files, each with its own list of readers |
| A bit for each session and inode | 25 to 38 | Twice that if half of the toolchain's inode numbers went to temporary files |
| **Pages of 64 numbers, with a list of the sessions that read all that anybody reads there** | 13 | Chosen |

The last changes nothing in the protocol: a right is still on one inode, and is recalled alone. It works because files that are made together have neighbouring numbers,
and because [read-ahead](bulk-rights.md) has all readers end up with the same files. A session that reads only some of a page costs 12 bytes there, so the worst case for a dense tree is 38 MB.
If each file had a page to itself, the cost would be what it was.

**Measured.** The table of 4,000 sessions and 2,000 files, filled in 4,000 different orders at once, takes under 0.6 MB (a test in `shard/src/state/readers.rs`), and it grows in proportion.
Through real servers, 1,000 sessions read 50,000 empty files on one shard, and then asked nothing:

    SHARDS=1 scripts/bench-case recall --also readers --sessions 1000 --files 50000 --keep

| Growth of resident memory, MB | Leader | Followers | Questions for each session |
|---|---|---|---|
| At first | 225 | 124, 111 | 58 |
| With runs of rights logged in two bytes each, not ten, and read-ahead rationed among those who wait | 118 | 0, 1 | 230 |

So the table was never the larger part: it was the cold start, in which each session is sent each file's attributes and each of those rights is logged. The followers reused memory that they had freed
when the tree was made.

**What is left.** The leader's growth is not traced. It is probably the connections' buffers and freed pages, which are not released while the process stays the same size. 4,000 sessions have not been run, since their caches need 40 GB.
