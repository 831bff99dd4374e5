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

## Shared packs outlast eras

**A cold start emptied every cache of a farm, and the farm never came back.** [On 16 servers](../../measurements/the-farm-through-failures.md) it went from 2.7 to 0.5 million changes a second in the four minutes after the shards had leaders again.
Each generator took in 24 MB/s, against 1.7 before, nearly all from shared packs: builds were reading their sources. A source of 14 KB cost a segment of 1 MB, since edits had scattered them.
The eight nodes with shared packs sent 140 MB/s each. One had 4,174 connections, and its listings took over 15 s. A roll call needs every lane, so the index put off nine questions in ten.

A lane's pack is numbered from a hash of its era's start, and the first era never comes twice. So no other history has a pack of that name, and the index [already rests on that](approving-packs.md). The caches now keep those packs in every era, and while the era is unknown.

| Not chosen | Why |
|---|---|
| Keep all packs if the new era continues the same history | A mount would need each shard's list of eras, and a new message. A job's own packs are a small part of what it reads |
| Keep all signed shared packs | Some were named before eras had a hash |
| Remove the other entries from memory as an era ends | A mount hears of it once for each shard, and each time would walk the whole cache. So their keys have the count of eras, and they are pushed out in time |
