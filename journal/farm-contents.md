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
