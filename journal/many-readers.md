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

**What it does not save** is the cold start: each session is still sent each file's attributes, and each of those rights is logged.
