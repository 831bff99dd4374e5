# Small writes

**The problem.** 20,000 appends of 100 bytes, each with an `fsync`, left 20,001 objects, and each waited for the store. `tail -f` on another mount received 578 MB, since every grant carried
every extent. The farm had the same trouble: a few scratch files of 4 KB made an object, with a create, a rename and two `fsync`s. A profile of 4,000 sessions gave the store's threads 30% of the machine, and
hashing was only 4 of those 30.

## The options

Only the last was built. The others were rejected on paper.

| | Why not |
|---|---|
| Make small objects cheaper in the directory store | It does nothing for S3, nor for the wait, nor for the extents |
| Bytes in the inode, and a packer that is an ordinary session | The packer needs the right to write, so it fights every log's writer. And extents are evidence: a mapped file whose extents have changed looks as if another mount had written to it |
| The shard gathers many batches into one object, and rewrites the extents in its log | The same evidence, and every client's cached extents go stale |
| **One growing pack for each session, kept by the shard** | Chosen. No extent ever changes |

## How it works

A batch with at most 32 KiB to upload carries the bytes in its first record, and points at them. They go at the end of a *resident* pack that the session fills for 10 s or 1 MiB.
So consecutive appends are neighbours in the pack as well as in the file, and `Extents::put` joins them. There is no merging in the background, because there is nothing left to merge.

Nearly all of it was there already. Pointing elsewhere than the batch's own pack is a diversion. A shard that has no room, or whose pack has closed, bounces the batch, and the client uploads it as it would have.
Once the pack is closed its live part only shrinks, so any leader may write it to the store at any time, and the collector treats it like any private pack.

- **A bounce must be final.** Lack of room is not: a replayed copy of the batch could be taken after the client had forgotten that form of it. So a session that has bounced gets no resident bytes in until its next batch is saved.
- **A bounce should be rare.** Handbacks that were sealed behind the batch then wait for its upload, and so for a store that may be away. With room for only 2,000 bytes, a seed showed a lookup waiting out an outage in that way.
  So a shard that is filling says `Crowded` well before it has to bounce anything, and the seeds lower that mark. A third of those with small writes lower the limit too.
- **A prepared batch counts as a user.** It may be applied after its pack has been shelved. We missed that when changes across shards began to keep whole batches prepared, and two of 2,000 seeds lost bytes to the collector.
- **A reader keeps its right while it asks for the bytes.** Otherwise a busy writer takes the file back each time, and the reader's next plan is longer than its answer.
- **Resident bytes can't be shared,** since the copy is made from the store. A job that syncs after every small file would never have been stored once. So the index now tells a first sighting (`Unknown`) from a
  second (`Wanted`), and the second is uploaded however small it is, [beside its resident copy](../../bugs/contents/small-sync-waits-for-the-store.md).
- **Dead bytes are found without a walk.** Each batch's part of a pack lists the files that were pointed at it, and no others ever can be. The farm's scratch files die there, and never reach the store.

## Measured

In the simulator, with a store 20 ms away, a hundred appends with `fsync` take under 5 ms each, and leave one extent and, later, one object. Through real mounts, 20,000 appends left no object, and `tail -f` received 11 MB for their 2 MB, since the kernel reads the last page again each time.
The client now remembers that page, and a follower in the test receives under twice what was appended.

The farm with 4,000 sessions made 7.7 uploads for 1,000 changes before, and 1.8 after, though outputs were then a larger share.
With shelving from 32 MiB a shard, the leaders wrote tens of thousands of objects for files that jobs had moved in from scratch directories, about 26 MiB a shard. So it now starts at 64 MiB.

## What it costs

- The bytes are written three times to the servers' logs, and again in checkpoints.
- Reading a small, recent file is a question to the shard's leader, and the mount does not cache the answer. The kernel does.
- Tests of the store wrote a few bytes to stand for a large file. They now say `--small-write-bytes 0`. The simulator's scenarios do the same, and half of its seeds, and every other mount of `deputy check`.

## What is left

- Two logs that one mount appends to in turn on one shard interleave, and get an extent for each append, as a database's scattered pages do. They make few objects, but a follower is sent all the extents with each grant.
- A log that grows by a line every ten seconds or more gets an object for each line, after five minutes.
- A leader that has shelved a pack tells nobody, so the first read of it asks in vain.
- A batch still bounces if it is over 5 s late for its pack, or the shard has 160 MiB. If the store is away then too, [a far mount's readers wait for it](../../bugs/operating/bounce-holds-up-saved-names.md).
