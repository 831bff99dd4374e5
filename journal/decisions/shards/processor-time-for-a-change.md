# Processor time for a change, and for a name

**Problem.** On 16 servers the farm took 15 to 17 µs of their time for a change, of which the shards' threads took half. The leader of the busiest scratch directory spent about 45 µs of its one thread on each name, and so was full at 12,000 a second. The goals were under 10 µs and 15 µs. **Both are missed.**

**Method.** `perf record -e cpu-clock`, on those servers and on one busy machine. These virtual machines have no counters of instructions, so the tree's were counted by callgrind. Two loads ran on six servers with homes, 2 ms away:

    deputy bench farm --sessions 600 --files 6000 --rate 600                                           # 8 shards
    deputy bench farm --sessions 3000 --files 20000 --rate 14 --scratch-percent 90 --scratch-dirs 1    # 4 shards

The second makes one hot directory, with about 10,500 names a second.

## What all the changes gained

On 32 quiet cores of an AMD EPYC, with disks in memory, the two loads ran side by side on 20 and 12 cores. The builds took turns. Figures are threads' running times over 8 s. No answer was wrong, no call failed, and nobody was evicted.

| µs | e45a5291 | 8079e723 | The same, optimised with a profile |
|---|---|---|---|
| The farm: shards' threads, for a change | 11.20; 11.26; 10.25 | 10.38; 9.76; 9.75 | 8.67; 7.69; 8.27 |
| The servers' other threads | 13.35; 13.23; 12.43 | 13.54; 12.88; 12.93 | 12.95; 11.46; 12.42 |
| The generator's sessions | 13.41; 13.48; 12.55 | 12.81; 12.11; 12.15 | 10.27; 9.13; 9.85 |
| The hot directory: its leader's thread, for a name | 37.1; 40.1; 31.9 | 33.8; 32.0; 29.4 | 28.5; 24.9; 24.8 |
| Its generator's sessions, for a change | 39.3; 45.5; 37.7 | 42.3; 40.3; 38.6 | 34.8; 30.3; 30.5 |

The first two builds' ranges overlap, since the host's load varied. But in all three pairs the newer took less on the shards' threads, by 5 to 13%, and on the hot leader, by 8 to 20%. The farm's sessions gained 3 to 10%, and the hot directory's nothing.
These runs are too short for bundles, and have few resident packs, so they show little of the sweep.

## Each change by itself

Only the first was measured alone. For the others, these are shares of a thread's samples on a busy machine, or on the 16 servers where it says so.

| Change | Before | After |
|---|---|---|
| **The tree** (6cb86b79). The digest's weights were raised to their powers at each use. A removal unpacked its row twice. A directory is now edited in place | 3,570 instructions to decode and apply a create or an unlink; 700 and 740 ns | 2,790; 550 and 510 ns, with the same digests |
| **The sweep** (a4a5beb5) passes over packs that no file has thinned | 11% of all shards' threads on the 16 servers; 3.9% of the hot leader | 2.5% of the hot leader, where most parts are dead anyway. Not profiled again elsewhere |
| **A file's one extent and its appended runs** take no allocation of their own (4fb547ca) | About 6% of the sessions' threads | Not profiled again |
| **Rights on names** lie in a wide B-tree (40c776ce) | About 23% of the hot leader | About 18% |
| A grant does not walk its directory's prepared batches while none is in doubt (40c776ce) | About 2% of the hot leader on the 16 servers | Not profiled again |
| A reply is boxed down from 232 bytes, and an entry is measured before it is encoded (8079e723) | 2.5% of the hot leader in encoding | 2.2% |

## Why the sweep is safe

[An earlier entry](../../measurements/the-time-on-one-machine.md#what-was-tried) took this to need a new format. It does not, if the sweep still counts the parts that it passes over.

**Invariant:** a pack is marked intact only while some file uses each of its parts, filler aside. A sweep that looked would leave such a pack as it is.

- The mark is set only by a sweep that has looked, which happens between entries, and so never within a batch that may be rolled back.
- A part that is live only because its batch may yet apply does not count, since that can end without any change to a file. Nor is a resident pack with only filler marked, since it goes when it closes.
- Any edit of the pack clears the mark. So does the loss of any extent in it: every such loss passes through one function of the tree, which also feeds the collector. The notes are taken before each sweep.
- A checkpoint has no marks, and a clone of the state has both the marks and the notes.

A build with assertions looks anyway, and compares. So the simulator checks every skipped pack. It catches the planted bug `OverlookThinnedPacks`, by which replicas come to differ.

## What was not done, or failed

| Option | |
|---|---|
| **Optimising with a profile** | The largest gain: by medians 15% off the shards' threads, 22% off the hot leader and 19% off the sessions. It was trained on smaller runs of the same two loads, which flatters it. **It is not in the build,** which would take twice as long, run a cluster, and need the `llvm-profdata` of the compiler's own version. A stored profile takes 40 MB, and goes stale with the code |
| Fat LTO with one codegen unit | It had not finished after 400 s, beside builds that took 135 to 340. Its speed is still unknown |
| Resident bytes as a slice of their batch | It spares only a warm copy, and 4 KB would take a block of 5. Not built |
| Touching an entry's sessions before applying it | We put it at 3% of the hot leader. Not built |
| Hashing several small files at once | BLAKE3 runs at about 4 GB/s here already. Not built |

To build with a profile, compile with `RUSTFLAGS=-Cprofile-generate=DIR`, run a farm, and stop the cluster. Then run `llvm-profdata merge -o FILE DIR`, and compile with `RUSTFLAGS=-Cprofile-use=FILE`. The paths must be absolute.

**Wrong guesses.** We expected the wide tree to halve the time for rights, but its branches are cold too. We also looked for work that grows with a hot directory's sessions, and found only two ordered maps by session or connection, which are now hashed. The walk of prepared batches grew with the load instead.

## What stands in the way

The hot leader's profile is flat. Applying takes 34%, the arbiter 21%, taking requests in 11%, wake-ups 8%, and the entry's codec 4%.
A session comes back after a tenth of a second or more, and 4 KB of contents stream through the cache for each file. So each of a name's lookups is cold: by session in half a dozen tables, and by name five times among the rights and three times among the entries. By the samples on single loads, each costs 0.2 to 1 µs.
To reach 15 µs would take fewer such steps for a name, or more than one thread for a directory.
