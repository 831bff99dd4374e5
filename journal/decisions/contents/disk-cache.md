# A cache on the worker's disk

**The problem.** A job that unpacks a tree which the cluster has uploads nothing, and forgets the bytes once its batch is saved. Its build then fetched the whole tree. Each job has its own daemon, so it fetched the toolchain too.

## The form

Only the last was built. The others fell by argument.

| | Why not |
|---|---|
| Whole segments, as they are fetched | A writer has only the parts of a shared pack that its files have |
| A sparse file for each pack, with a checksum for each block | Those parts begin and end at any byte, and the median file is smaller than a block |
| A file for each chunk, by its hash | An extent names a pack and an offset, so a reader has no hash. And 200,000 creates for a tree |
| A cache library, or a daemon that owns the cache | Those that we know belong to one process. One job's stall or end must not touch another's |
| **A file for each segment, to which runs are appended with their checksums** | |

A reader loads a whole file, so it goes to the disk once for each megabyte, as it went to the store. A writer reads only the records' headers, so the second job that unpacks a tree writes nothing.
Writes wait in a queue of 512 MiB, which readers see too. Beyond that they are dropped, so a slow disk costs later fetches and never slows a writer.
The room is counted in a ledger under `flock`. When that is full, damaged or from another boot, the directory is listed, and the files that were used longest ago go.

## Names that come again

We first took a pack's name to stand for the same bytes for good. But eras are counted in the store, so a restore of both servers and store issues the same names again, and a cache that outlives it would give the old bytes.
Checking each pack against the store costs a request for each pack and job. So a welcome now says when its era began, and files are named by that date for the first shard.
The price is a cold cache after each cold start, though few of those are restores.

**A mount that stayed through such a restore** went on with its caches until the first shard had welcomed it. Another shard could serve before that, and its new files then got the bytes of old packs.
Now any shard's news of an era suspends the caches until the first has answered a later request (`client/src/session/eras.rs`). To name files by each shard's own date would have cached a shared pack once for each shard.
The mount could also resume a session whose id the new history had given to another mount with the same certificate. An era that comes again with another date now ends it.
