# Contents for the farm's load generator

**The problem.** `deputy bench farm` left files empty unless asked. With `--contents` it had eight trees that never changed, outputs that were copies of their
sources, and empty temporary files. Against a cluster that stores bytes once, that job would upload nothing at all. The real one has new revisions and new outputs.
At a million changes a second it writes about 7 GB/s, on the machine that also runs the servers, so making the bytes must cost next to nothing.

In journal entries older than this one, `bench farm` means today's `bench farm --empty`, and `--contents` is closest to `--no-repeats`.

## How the bytes are made

| Option | Why not |
|---|---|
| Fill a new buffer for each file | A pass over 7 GB/s. And 4,000 clients may each hold 128 MB unsaved, which 4,000 machines can afford and one cannot |
| Keep each revision in memory | 10 GB for three projects at full size, in each process. Outputs would still need the first option |
| One stretch of a random corpus for each file | A 64 MB corpus has 67 million stretches of 4 KB, and five minutes need 20 million. Chosen at random, one in eight would repeat |
| **Two stretches or more** | Chosen |

A file is a seed and a length. It is written in at least two pieces, of at most 128 KB, and the seed says where in the corpus each begins. tar makes 2.6 writes
for a file too. The client gets plain bytes, and hashes every one. What is read back is compared with the corpus, piece by piece.

A revision needs no state either: each file is edited once in a hundred revisions, at a turn of its own. The bytes also depend on the run, so a second run
on the same cluster starts as cold as the first.

## What this flatters

- Unsaved contents are slices of the corpus, so the memory reported for a session leaves them out. A mount holds a copy until they are saved.
- Files are new, but their pieces overlap those of others. That would help a system that cuts files by their contents, or compresses across 64 MB. Deputy does neither.
- The workers share one cache, as if each machine already had the popular sources. The sessions that read samples back have their own, so their reads reach the store.

The generator's CPU time is now that of its whole process. It used to leave out the store's threads, which is where hashing and checksums run.

## What limits the whole job

These are counts, from a development build on 8 cores that others were using too: 1,000 sessions, 10,000 files, 52 s, directory store. That is a quarter of the goal's machine and sessions.
Most jobs were still unpacking, so there were more bytes for a change than the 7 KB of a long run.

| written | uploaded | shared packs | uploads for 1,000 changes | CPU for a change: clients; three replicas | memory for a session |
|---|---|---|---|---|---|
| 125 GB | 6.8 GB | 0.64 GB, about what the revisions hold | 6 | 17 µs; 18 µs | 8 MB, and the one cache of 4 GB |

- **Processors.** A million changes a second on 32 cores allows 32 µs each. Hashing was not the problem that we expected: BLAKE3 took 1.6 µs a change. Copying took 1.8, and
  the kernel's switching between threads 2.2 in the clients and 4.8 in the servers.
- **Objects.** Three in four were under 20 KB, which is a few scratch files. Each costs two `fsync`s, and the batch behind it waits. Ending batches between temporary files
  then took the uploads for 1,000 changes from 5.4 to 4.2 (`--sessions 200 --rate 250 --files 2000 --seconds 25`).
- **Room.** A job's outputs are 17 MB and live for about a third of it, so 4,000 jobs keep 20 GB alive, before any garbage.
- **The generator's own queue.** With one cache came one set of 48 turns at the store, for all sessions together. Each thread now has its own (`Packs::sibling`).
  With 2,000-file trees the median sync then took 0.35 s against 0.81 s, but the rate was a fifth lower. Other load rose between the two runs, so neither figure is proof.

## The checker's contents

Each write of `deputy check` had bytes of its own, so nothing was ever shared. Now a third of the new files are filled from a *common* stamp, whose bytes don't depend on the file.
The judge needed no change: it only relies on stamps being unique within one cell, and a common one is used only for a new file's first write.
A new edition each second and a grace of 2 s keep packs coming and going: a run of 60 s saw 277 shared packs, of which 12 were compacted and 83 deleted.

Two bugs were planted by hand, for one run each. A collector that ignored one shard's census gave 18 violations in 40 s, and failed `fsck`. Shards that accepted
pointers into retired packs lost no bytes in 120 s: a batch must be late, and its pack collected meanwhile. That race is left to the simulator.

## At full size

[The figures](../../measurements/figures-of-earlier-builds.md#the-farm) are from one run each, on hosts that withheld between none and two fifths of the processors. So no two compare well.

- **Objects came first.** The store's threads took 30% of the machine, mostly in the file system and in waking each other. [Small writes](../contents/small-writes.md) took that to 11%, and uploads from 7.7 to 1.8 for 1,000 changes.
- **Then the disk.** The rate was 700,000 a second for half a minute with the processors nine tenths busy. After that it mostly stayed near 350,000 with a third to a half of them idle, while the disk took 350 to 550 MB/s. It had taken 900 before, so we suspect the host.
  The disk wrote about 1,250 bytes for a change, of which 600 were uploads. The job's outputs alone need 640 MB/s at the goal. Checkpoints are now compressed, for an estimated sixth of those bytes; that was not measured by itself.
- **Overload feeds itself.** In the run of five minutes a change uploaded 1,100 bytes, and the store grew until the servers had no room. We suspect that the index missed its second, so that known files were uploaded. That is not traced, and nor are its ten evictions.
- **A full disk does not clear.** Jobs that fail give up and leave their trees, so that run stood still for its last two minutes.
- **Garage** left three quarters of the machine idle, and a call waited two minutes. Not traced. It also keeps deleted blocks for a while, which that disk may not have room for.

## What is left

- A run of five minutes on a host that withholds nothing, with a disk of its own for the store.
- A client should wait longer for a slow index, since uploading adds to the overload. Hashing has no time limit for that very reason.
- The tenth for a job in which nothing repeats. [Pacing](../contents/pacing.md) makes smaller objects, and hashing is never skipped; which of them costs more is unknown.
- The memory for a file with shared extents, at rest.
- A storm that pauses a mount between the index's answer and its batch.
