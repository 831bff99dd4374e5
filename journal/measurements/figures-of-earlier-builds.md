# Figures of earlier builds

These were in [PERFORMANCE.md](../../docs/PERFORMANCE.md) until it was cut down to one build. Each holds for the commit that it names, and so does each "met".
The farm's goal is for files with contents, so the rates with empty files below never met it.

## On one machine

Commit bf246634 in turn with 46539c7, three runs each, on an idle 32-core virtual machine with Linux 6.18 that also makes the load: three replicas, fsync, TLS, a round trip of 0.5 ms and a store in a directory.
In the farm and the replay no answer was wrong, no call failed, and nobody was evicted.

| | 46539c7 | bf246634 | Goal |
|---|---|---|---|
| `scripts/bench-case farm --sessions 4000 --files 2000 --seconds 30`: saved a second | 460,000; 557,000; 595,000 | 564,000; 626,000; 589,000 | 1,300,000: **missed** |
| The servers' processor time for a change, µs | 25.2; 21.4; 20.6 | 20.4; 18.8; 19.5 | 9: **missed** |
| `syncfs` p99, s | 2.88; 2.29; 2.46 | 1.02; 0.68; 0.78 | 1 |
| `scripts/bench-case farm --empty --sessions 4000 --seconds 20`: saved a second | 1,226,000; 1,328,000; 1,303,000 | 1,505,000; 1,638,000; 1,628,000 | 3,000,000: **missed** |
| `scripts/bench-case replay`, s | 3.87; 3.44; 2.76 | 2.44; 2.40; 2.43 | no worse |
| `scripts/bench-trees 200000`: `unpack`, s | | 5.85; 6.01; 6.03 | 4: **missed** |
| `clone` of another mount's tree, s | | 10.8; 11.5; 10.8 | 2: **missed** |
| `remove` of the mount's own tree, s | | 0.86; 0.87; 0.91 | 1 |
| `remove` of another mount's, s | | 1.77; 1.90; 1.82 | 1: **missed** |

With contents, the rates overlap, so no gain is shown. The newer build falls to as few as 126,000 a second in its first six seconds, and saves 681,000 to 934,000 in the last ten. Over a whole run, its busiest shard gets 41% of the queries.
[Jobs](#a-job-under-deputy-run), [slow stores](../decisions/contents/stored-once-on-a-slow-store.md) and [upkeep](../decisions/rights/upkeep.md) were measured shortly before that commit.
A later build was [slower than 46539c7](../decisions/shards/less-work-for-a-change.md) with `--files 10000` and with `--no-repeats`, in runs where the generator lacked open files.

## Earlier builds

Unless it says otherwise, a figure is from one otherwise idle 32-core virtual machine (AMD EPYC, Linux 7.3, one disk) that runs the servers and makes the
load, at commit 7dfabc2: three replicas, fsync and TLS on, a round trip of 0.5 ms. It is one run unless several are shown; runs of one binary differ by up to
a tenth. The benchmarks check every answer, and none was wrong. Nobody was evicted, and changes were counted both by syncs and by the servers.

**Most figures below are from before the fixes that followed af270e7.** [What those cost](cost-of-the-fixes.md) is measured apart.

Figures for mounts are from before the kernel lost its timeouts. Since then each step of a path, each `stat` and each `read` asks the mount, so a warm `stat` takes [10 to 30 times as long](../bugs/kernel/stale-names.md).

Start with `make build`. `scripts/bench-case` makes a cluster of 8 shards, runs `deputy bench` on it, and removes it. `scripts/plot` draws the plots.
A run prints its figures, and then fails if an answer was wrong, a call failed, or a session was evicted that the benchmark did not kill itself.

| | Goal | Measured | |
|---|---|---|---|
| The farm with empty files, five minutes | 2,000,000 a second, then 5,000,000 | 2,914,000 | met; **5,000,000 is not** |
| One job, over bare FUSE | at most 2 times | 1.1 times on Linux 7.3, 2.9 on 6.18 | **missed on 6.18** |
| One job, against CephFS, MooseFS, `--sync` | 15, 15 and 10 times as fast | 16, 18 and 33 times, on 6.18 | met |
| Replay of 10,000,000 changes | 10 s | 2.8 s | met |
| A server killed at 2,000,000 a second | no sync over 3 s | 0.56 s | met |
| Memory for a file, on each replica | 160 bytes | 135 | met |
| 4,000 writers in one directory | 500,000 a second | 529,000 | met |
| A listing behind 50,000 unsent creates | 250 ms at p99 | 67 ms | met |
| Full size, on 232 virtual machines | 2,000,000 a second for 15 minutes | 2,230,000 tuned by hand, 1,510,000 untuned | **missed with the defaults** |

## The farm

`deputy bench farm` runs the whole job. Jobs unpack three projects, chosen by Zipf. A project gets a new revision every 10 s, in which 1% of the files differ,
and a job takes one of the latest twenty. Outputs and 4 KB temporary files are unlike any file before them. `--no-repeats` gives every job sources of its own,
and `--empty` leaves every file empty. The report has the bytes written, uploaded and stored, and with `--json` the store's size every five seconds, or less often if that is slow to list.
A process's workers share one cache in memory, which stands in for their disks, so they pay nothing for a disk cache. One worker has a real one, and `separate_workers_would_fetch_bytes` goes by that.
`sent_over_new_bytes` is what clients uploaded or sent to shards, over the distinct contents of their batches. `store_requests_per_1000_changes` counts those of clients and servers.
What the generator saves itself, and what it does not, is in [farm-contents.md](../decisions/testing/farm-contents.md).

    scripts/bench-case farm --sessions 4000 --seconds 45

In turn on Linux 6.18, through the client core and not through mounts, with the directory store. The newer build has the code for shared packs of e00e5f3, without the fixes that landed beside it.
cac6971 uploads every byte, and ran its simpler job (`--contents`) for 5 s; the rest of its 21 to 37 s went on saving.

| | saved a second | `syncfs` p99, s | written, GB/s | CPU for a change, µs: clients; three replicas |
|---|---|---|---|---|
| cac6971 | 92,000; 52,000; 53,000 | 15; 32; 31 | 1.4; 0.8; 0.8 | 34 to 64; 56 to 79 |
| with shared packs | 449,000; 397,000; 390,000 | 3.9; 5.5; 5.0 | 6.3; 5.6; 5.5 | 34 to 38; 20 to 21 |

Since small writes are [kept by the shard](../decisions/contents/small-writes.md), one run each, on Linux 6.18 and a disk with 78 GB free:

    WATCH=30 scripts/bench-case farm --sessions 4000 --seconds 300

| | saved a second | `syncfs` p99, s | CPU for a change, µs | GB written; uploaded; stored at the end | processors that the host withheld |
|---|---|---|---|---|---|
| Before (35a92cf), 65 s | 311,000 | 6.2 | 45 + 24 | 303; 12; 11 | 11 to 17% |
| An early form of b0f7d023, 130 s | 467,000 | 1.6, and 4.3 in the worst second | 28 + 20 | 676; 37; 22 | none |
| 228ba8ba, 300 s | about 220,000 for 175 s, then **none** | 4 to 25, second by second | 63 + 58 | 525; 42; 38 | 10 to 42% |
| Nearly that build, with Garage (`GARAGE=.tools/bin/garage`), 60 s | **no result:** a call waited 120 s | | | | none |

**The goal is 1,000,000 a second for five minutes, with a p99 under 2 s, no failed call and a flat store, and all of that is missed.** In the long run the store reached 38 GB, the servers' reserve on the same disk was
used up, and 4.6 million calls failed as jobs tried again. Ten sessions were evicted. No answer was wrong. The second row's build also dropped packs and checkpoints from the page cache, which was not kept.
A server's resident memory was 180 to 350 bytes a file in these runs, with its caches and checkpoints under way; it was not measured at rest. [The journal](../decisions/testing/farm-contents.md#at-full-size) has what is known of the causes.

With nothing repeated, 8 s each, in turn (`--no-repeats`, and c8da5ff's `--contents`). The goal was to lose at most a tenth, and **a fifth is lost.**

| | saved a second | `syncfs` p99, s | failed calls |
|---|---|---|---|
| c8da5ff | 110,000; 118,000; 126,000 | 11.3; 10.4; 9.6 | 133; 134; 132 |
| Nearly 228ba8ba | 94,000; 89,000; 94,000 | 3.3; 1.9; 2.9 | 0; 0; 0 |

## The farm with empty files

    scripts/bench-case farm --empty --sessions 4000 --seconds 300

**This has become much slower, and the cause is not traced.** In turn on 32 cores, for 10 s each:

| | saved a second | p99 of `syncfs`, ms |
|---|---|---|
| cac6971 | 1,716,000; 2,118,000; 2,208,000 | 197; 180; 182 |
| 7e2aa741 | 849,000; 1,357,000; 874,000 | 631; 438; 541 |

In the two slowest runs some syncs took 2.6 s, and the processors were busy for a quarter less of the time. On another host, b68b9ad5 saved 1.35 to 1.77 million and aa16764d 1.32 to 1.60, and neither stalled. So the stalls came later, with early grants, rights in bulk or small writes.
What follows is from an earlier build.

875,252,060 changes were saved, **2,914,000 a second**. The servers held about 23 million files in 5.1 GB each, flat from the second minute on.

| `syncfs` p50, p99, p99.9 | CPU for a change: three replicas; load generator | bytes for a change: from and to clients; between servers |
|---|---|---|
| 60, 244, 352 ms | 5.7 µs; 3.7 µs | 63; 118 |

![Rate and sync latency over five minutes](../../docs/data/five-minutes.svg)

The limit is the machine's processors, and within them, waiting for memory: [farm-speed.md](farm-speed.md).

**Against the first version,** in turn on Linux 6.18, 30 s each:

| | saved a second | servers' CPU for a change, µs |
|---|---|---|
| 9bdb540 | 1,450,000; 1,816,000; 1,839,000 | 11.3; 8.7; 8.7 |
| 7dfabc2 | 2,613,000; 2,731,000; 2,771,000 | 6.1; 5.9; 5.9 |

The fixes up to 1367715 cost nothing that shows: in runs of 20 s, 2.42 to 2.56 million against 2.00 to 2.49.

**After the work on the promises,** in turn on Linux 6.18. The farm ran for 15 s, and for 8 s with contents that were all uploaded, which saturates the one disk.

| | saved a second | servers' CPU for a change, µs | with contents: saved a second | failed calls |
|---|---|---|---|---|
| c8da5ff | 1,971,000; 2,328,000; 2,559,000 | 8.2; 6.6; 6.1 | 96,000; 59,000; 57,000 | 133; 132; 142 |
| fe9db6c | 2,107,000; 2,186,000; 2,291,000 | 7.4; 7.2; 7.0 | 59,000; 59,000; 55,000 | 0; 0; 0 |

The medians differ by 6%, and the best runs by 10%. With contents, a change now takes nearly twice the clients' CPU and a third more of the servers'.
[One job through a mount](#one-job-through-a-mount) took 4.32 to 4.92 s at 3ee5ee2 against 4.04 to 4.60 s, in six runs each. The medians differ by 5%.

**Shards** (`SHARDS=N`, 30 s): 1, 2, 4 and 8 gave 326,000, 968,000, 2,166,000 and 2,716,000. The curve is steeper than a line at first, probably because one
shard has to spend its one thread on all 4,000 sessions' leases, and gives each only small batches.

![Rate against shards](../../docs/data/shards.svg)

**Harder cases** are slower:

| | saved a second | What limits it |
|---|---|---|
| `--empty --sessions 2000 --files 200000`, 75 s | 2,091,000, with dips to 900,000 | The one disk, while it takes 24 checkpoints of up to a gigabyte |
| `--sessions 256` with contents, all uploaded, 15 s | 120,000, and 1,474 MB/s | The one disk, which is also the object store |
| `--sessions 4000` with contents, all uploaded, 20 s | 81,000, and 1,209 MB/s | The same. Syncs took 8 s at the median. 178 lookups failed behind writers that waited for the store; none does since fe9db6c |
| `--empty --scheduler --sessions 4000`, 60 s | 729,000 | The one scheduler. Each directory that it makes in a shared parent waits for several commits |

The first two rows are from ac41735.

## One job through a mount

    target/release/deputy up /tmp/c --rtt-us 500 && scripts/bench-mount /tmp/c/mnt0

`tar x`, `syncfs`, `rm -rf`, `syncfs` of 10,007 files of Linux, in seconds. Nothing of Deputy's is pinned. The floor is a FUSE server that does nothing,
pinned to its caller's core.

| | Linux 7.3 | Linux 6.18 |
|---|---|---|
| the floor | 1.29; 1.27; 1.31 | 1.50; 1.67; 1.54 |
| **Deputy** | **1.46; 1.45; 1.39** | **4.41; 4.81; 4.32** |
| Deputy, 20 ms away | 1.39; 1.35; 1.60 | |
| Deputy's first version | | 9.80; 11.14; 10.73 |
| CephFS 16, `ceph-fuse`, one replica | | 67.2; 72.4; 78.8 |
| MooseFS 3, one copy, no fsync | | 75.7; 79.1; 82.5 |
| Deputy with `--sync` | | 132; 145; 154 |
| create and close, a second: the floor | 26,600; 25,300; 25,500 | 23,600; 25,100; 25,200 |
| create and close, a second: Deputy | 22,400; 22,500; 19,400 | 7,700; 6,400; 7,800 |

The two peers and `--sync` ran at the same time, on a machine that they left mostly idle. `ceph-fuse` has no asynchronous directory operations, so this is not
CephFS at its best. Linux 6.18 keeps moving the program away from the mount's thread: [core-placement.md](../decisions/kernel/core-placement.md).

- **Every core busy** (`BUSY=1`, spinning loops): 2.37, 2.14 and 1.87 s, against 1.92, 1.88 and 2.90 s with an ordinary serving thread (`--no-follow`).
  It does not starve, but its median is a ninth slower, which three runs can't tell from noise.
- **`make -j32`** of a tiny kernel (`scripts/bench-mount DIR build`): 24.4, 20.9 and 22.2 s, against 13.4, 10.7 and 10.6 s on ext4. One thread served
  all the compilers. Unpacking those 78,000 files took 10.3 s, against 6.1.

Those figures are from before requests were [served in parallel](../decisions/kernel/serving-in-parallel.md), and before `tar` came to need half as many requests again. This compares a mount with the local disk in turn,
for one job and sixteen, a build, warm tools, large files and memory:

    scripts/bench-worker target/release/deputy

## A job under `deputy run`

    scripts/bench-run target/release/deputy [disk] [run] [trees] [mount] [eight] [start]

All of Linux 6.1, with the product as at e6eb1df8, on 32 idle virtual cores (AMD EPYC, Linux 6.18), 0.5 ms from three servers on the same machine, in turn with its ext4 disk.
**There are only one or two runs of each.** A time limit ended two of them early. *The job* is the sum of the rows above it.

| seconds | the local disk | `deputy run` | with `unpack` and `remove` | a plain mount |
|---|---|---|---|---|
| `tar x` | 4.1; 3.6 | 46.8; 41.1 | 4.2 | 56.7 |
| `syncfs` | 1.1; 1.1 | 0.02; 0.01 | 0.06 | 0.01 |
| `make tinyconfig` | 6.4; 6.6 | 10.0; 9.3 | 10.2 | 11.0 |
| `make -j32` | 15.2; 15.0 | 23.7; 22.6 | 24.4 | 75.4 |
| `rm -rf` and `syncfs` | 12.5; 12.2 | cut off; 11.1 | 1.3 | cut off |
| **The job** | 39.3; 38.6 | cut off; 84.1 | 40.2 | over 143 |
| `make` again | 1.29; 1.28 | 2.27; 2.16 | | 14.9 |
| Warm `git status` of 9,879 files, ten times | 0.14; 0.12 | 0.19; 0.21 | | cut off |
| An empty job, from start to end | | 0.15; 0.15; 0.16 | | |

| Times the disk's, and the goal | `deputy run` | a plain mount |
|---|---|---|
| The job | 2.2 (1.15) | over 3.7 (2.0) |
| The job with `unpack` and `remove` | 1.03 (0.85) | |
| `make -j32` | 1.5 (1.25) | 5.0 (3) |
| `make` again | 1.7 (1.5) | 12 (7) |
| `git status` | 1.4 to 1.8 (1.5) | not timed (20) |

**No goal there is shown to be met.** This disk's slow `rm` flatters the job's ratios: without that row they are 2.7, 1.5 and 5.4.
Eight smaller jobs at once, each under its own `deputy run`, took 14.6 s against 9.2 s for one, which meets the goal of twice (one run, on another such machine).

The time goes on the kernel's requests: 14 for each file that `tar` makes, and two for each `open`. [The journal](tar-under-run.md#the-roofline) has the roofline, and what was tried.

## Recovery

    scripts/bench-case replay [--dead-percent 5] [--second-crash]

| | pending changes | saved after the restart | servers' peak memory |
|---|---|---|---|
| all three servers killed | 10,000,000 | 2.8 s | 1.8 GB |
| and 200 of 4,000 clients dead | 9,500,000 | 3.0 s | 2.0 GB |
| and killed again midway | 10,000,000 | 3.8 s after the first restart | 1.9 GB |

    KILL_AFTER=33 scripts/bench-case farm --empty --sessions 4000 --seconds 50 --rate 560

At 2.2 million a second, the second of the kill had 1.94 million, and the longest sync took 557 ms. There was no error. Without `--rate`, at 3.1 million,
the worst second had 2.64 million, and the longest sync took 590 ms.

![Rate and sync latency through a server's death](../../docs/data/failure.svg)

At e713a4d, on Linux 6.18, the first case took 2.6, 2.3 and 2.4 s.

    scripts/bench-faults --servers 5 --seconds 7 --warm-up 14 --faults cut pause restart -- --rate 120 --files 2000

| 4,000 sessions with contents, 32 cores; three runs | Seconds under 90% of the earlier rate | Goal |
|---|---|---|
| A twentieth of the workers are cut off | 0 | 5 |
| A server is paused | 1 to 3 | 5 |
| Every server restarts | 11 to over 14 | **5: missed** |

The load generator [ran out of descriptors](../decisions/rights/failures-under-load.md#with-contents-on-32-cores) in these runs, and one evicted 70 of its sessions.

## One worker's trouble

    scripts/bench-waits target/release/deputy

How long one `ls` waits, in seconds: the least and the most of five runs, on real mounts on an idle four-core virtual machine.

| It meets | cac6971 | dd06846 | Limit |
|---|---|---|---|
| a dead holder | 5.02 to 5.04 | 2.27 to 2.28 | 2.5 |
| two that die in turn | 5.56 to 5.57 | 4.52 to 4.56 | 5 |
| six that died together | | 4.55 to 4.57 | 5 |
| a dead holder and an election | 5.76 to 5.77 | 4.50 to 4.52 | 5 |
| the same, with the election 2 s into the wait | | 4.56 to 4.63 | 5 |
| a store that takes 2 s over a write | | 2.01 | 5 |
| a holder that alone lacks that store | | 4.78 to 4.83 | 5 |
| three that die in turn | | 6.80 to 6.81 | **5: missed** |

    scripts/bench-upkeep trickle
    scripts/bench-upkeep idle

| Nine servers, 32 shards; three runs | Servers' cores | TCP segments a second |
|---|---|---|
| No client | 0.47 to 0.56 | 3,560 |
| 2,000 idle clients | 0.76 to 0.83 | 15,100 |
| 2,000 that make one change a second each | 5.4 to 5.7 | 48,700 |

Those idle clients hold no rights. One that holds some on every shard renews every lease, which makes [about 75 segments a second](../decisions/rights/upkeep.md#a-right-keeps-its-lease).

    scripts/bench-case deaths --seconds 10

Before sessions went quiet, 4,000 idle ones on 8 shards sent 13,199 packets a second. With a death every 2 s that somebody waited for, they sent 1.02, 1.07 and 1.09 times as many (e713a4d, Linux 6.18).

    SECONDS_EACH=45 scripts/bench-overload target/release/deputy 8 32 128

The shorter patience has a price. Eight mounts write and list one directory, and share two cores with spinning loops. Each of these evictions lost work. One run each:

| Spinning loops | cac6971 | dd06846 | the same, with `--recall-timeout 10s` |
|---|---|---|---|
| 8 | 0 evictions in 12,937 rounds | 0 in 11,639 | 0 in 10,844 |
| 32 | 0 in 306 | **2** in 171 | 0 in 225 |
| 128 | 0 in 60 | **7** in 35 | **2** in 31 |

There every loop has a session of its own, so the scheduler gives each as much as a whole mount. With all loops in one session, as the jobs of one build are, neither build had an eviction, even beside 512.

Some of those mounts were talking, and only their uploads were starved. That [is mended](../decisions/rights/patience.md#what-it-costs-a-busy-machine). At 101ee5c, on two cores (`CORES=30,31`) of a machine that was busy with other work:

| Spinning loops | Daemons at niceness 10, as above | At their default (`NICE=0`) |
|---|---|---|
| 32 | 0 evictions in 320 rounds | |
| 128 | **2** in 31, and 0 in 40 | 0 in 4,553 |

The cost that remains is a daemon that the kernel does not run for 2.2 s. At niceness 10 that happens beside 32 loops too, as they start: it cost one eviction in four runs just before that commit.

**What the fixes cost,** in turn on Linux 6.18. A create now takes one more request from the kernel: [kernel-caches.md](../decisions/kernel/kernel-caches.md).

| | the farm with empty files for 15 s, saved a second | one job through a mount, six runs, s | create and close, a second |
|---|---|---|---|
| cac6971 | 1,476,000; 1,482,000; 1,823,000 | 4.60 to 5.69, median 5.35 | 6,100 to 7,500 |
| 6db89fa | 1,771,000; 1,553,000; 1,830,000 | 5.30 to 6.50, median 5.74 | 4,700 to 5,600 |

## Memory

    WATCH=5 scripts/bench-case farm --empty --sessions 2000 --files 200000 --seconds 75

Each server's whole resident memory, over the number of files, was 137 bytes at 98 million files and **135 at 127 million** (ac41735). Those files are
empty; one with a single extent takes no more, and one with several does. A mount that had written 200,000 files of Linux needed 151 MB (162 at its peak) beside its cache of
contents, and one that had read them 163 MB (1367715).

## Shared directories

    scripts/bench-case shared --sessions 4000 --seconds 10

| Three runs | saved a second | p99 of a change, ms | round trips for a change |
|---|---|---|---|
| all 4,000 | 528,000; 529,000; 535,000 | | |
| the half with prefixes | 465,000; 464,000; 473,000 | 250; 262; 260 | 0.002 |
| the half with random names | 63,000; 64,000; 62,000 | 114; 84; 104 | 0.52 |

Since [early grants](../decisions/rights/early-grants.md), with random names alone (`--random`; Linux 6.18, one run of 4 s each), 4,000 sessions save 128,000 a second and 512 save 181,000. **The goal of 300,000 is missed.**
Races among real mounts for one name have a p99 of 4 to 27 ms, and a writer keeps 73% of its rate beside two mounts that list and look ([`deputy bench fights`](../decisions/rights/fights.md#figures)).

One directory is one shard's thread. With `SHARDS=1` it saved 612,000.

**64 neighbours** with prefixes saved 1,050,000 to 1,110,000 a second in one directory, with one round trip in 18,000 changes. Beside private directories on
the same shard, the worst-off kept 0.56 to 0.58 of its rate (0.85 on a cluster of one shard). Beside private directories on eight shards, which together
save 6.3 to 6.9 million, it kept **0.08**: writers that never pause are as fast as their shards.

    SHARDS=1 scripts/bench-case recall --also busy dead readers handover

| | |
|---|---|
| A listing, with 50,001 creates unsent, 100 rounds | p50 58 ms, p99 67 ms |
| 50,000 files just made, through two mounts (1367715, Linux 6.18). Most have been sent by then | `ls -f` 47, 51 and 43 ms; `ls -l` 2.5, 3.0 and 2.7 s |
| A writer beside a nonstop lister; beside a nonstop `stat` | keeps 0.98 and 0.95 of its rate; longest stalls 18 and 11 ms |
| A listing whose holder is dead | 5.01 s |
| 100 readers of one tree, reading it again | no query to a server; all see a change within 12 ms |
| Another client reads, and removes, 10,000 new files | 0.015 and 0.039 round trips a file |

## Trees that pass from mount to mount

    deputy bench sharing DIR/mnt{0,1,2} --rtt-us 10000    # on deputy up DIR --mounts 3 --shards 8 --rtt-us 10000
    scripts/bench-tools target/release/deputy
    SHARDS=1 scripts/bench-case recall --also readers --sessions 4000 --files 50000 --keep

A pass over 11,000 files of Linux that another mount has made or read asks the servers 20 to 40 questions, and removing three copies 125. The last command needs about 40 GB for its clients.
[The journal](../decisions/rights/bulk-rights.md) has the figures so far, and [those for many readers](../decisions/rights/many-readers.md).

Milliseconds a step through real mounts, with contents, at a round trip of 10 ms. Three runs of cd421249 with `--seconds 2`, on an idle 32-core machine with Linux 6.18. Those in bold missed their budget at least once.

| Pattern | Least to most | Budget |
|---|---|---|
| **private_temp_file** | 0.30 to 0.35 | 0.3 |
| **append_and_fsync** | 12.0 to 12.32 | 12.3 |
| lock_own_file | 0.05 to 0.06 | 0.3 |
| free_space | 0.03 to 0.04 | 0.9 |
| **shared_temp_file** | 12.5 to 13.0 | 12.3 |
| **remove_own_later** | 12.2 to 12.7 | 0.9 |
| **publish** | 13.0 to 13.4 | 12.3 |
| move_from_scratch | 12.0 to 12.1 | 18.3 |
| change_after_scan | 0.18 to 0.19 | 0.9 |
| remove_after_glance | 0.13 to 0.14 | 0.9 |
| stat_by_name | 0.21 | 0.9 |
| read_at_random | 0.29 to 0.31 | 1.5 |
| link_tree | 3.6 to 3.7 | 6.3 |
| **job_directory** | 91 to 93 | 72.3 |
| **ping_pong** | 65 to 66 | 60.3 |
| **link_across_shards** | 0.96 to 1.08 | 0.9 |
| move_across_shards | 0.36 to 0.42 | 0.9 |
| publish_across_shards | 12.7 to 15.2 | 18.3 |

`remove_own_later` took 0.3 to 0.5 on earlier builds; why it is now a whole round trip is not traced.

## Full size, on separate machines

4,000 client processes on 200 one-core virtual machines, with 200,000-file trees of empty files, against 32 four-core servers; beside them, 12 real mounts
with real tools and the checker. [full-size.md](full-size.md) has the commands, and what 40,000 workers would need.

- **With the defaults: 1,510,000 a second.** The server of the busiest scratch directory reached its machine's limit of 23,000 packets a second.
- **Tuned: 2,230,000 for 15 minutes,** with 510 million live files. That took `--recall-timeout 10s`, a server for the busiest shard alone, and moving three
  directories off it. The servers used 28 of their 128 cores, and 156 bytes a file on each replica.
- Then the busiest leader lost its power (second 972), and 12 machines were cut off (995). No sync took over 2.6 s, only clients that were cut off were
  evicted, and the record and `fsck` were clean. The rate settled at 2,080,000, and we don't know why it was less than before.

![Rate and sync latency at full size](../../docs/data/full-size.svg)

## ab3137f8 and 15964d4d

These ran on the same kind of machine, with three servers.
The previous release, ab3137f8, ran in turn with 15964d4d, each with its own load generator. In these tables no answer was wrong, no call failed, and nobody was evicted.

    scripts/bench-case farm --sessions 4000 --files 2000 --seconds 30

| | ab3137f8 | 15964d4d | Goal |
|---|---|---|---|
| Thousands saved a second | 380; 497; 545 | **699; 716; 673** | 1,100: **missed** |
| `syncfs` p99, s | 4.46; 3.38; 2.69 | 0.63; 0.59; 0.59 | 1: met |
| Servers' µs for a change | 31.2; 25.4; 23.9 | 15.8; 15.9; 16.5 | 8: **missed** |
| The generator's µs for a change | 32.8; 24.1; 24.0 | 20.1; 19.6; 20.4 | |
| Requests to the store for 1,000 changes | Not counted | 1.27; 1.27; 1.28 | 1.04: **missed** |
| The fullest server's memory, GB | 4.4; 4.5; 4.3 | 2.0; 2.0; 1.9 | |

The processors limit the rate, and the generator takes more of them than the servers do. [The journal](the-time-on-one-machine.md) has each part's floor.
One build's rate varies by a fifth or more from run to run, so compare only builds that ran in turn.

![The servers' time for a change, by thread](../../docs/data/servers-time.svg)

The other cases ran in the same turns. Rates are thousands of changes saved a second, and each farm has `--sessions 4000`.

| `scripts/bench-case` | Measure | ab3137f8 | 15964d4d | Goal |
|---|---|---|---|---|
| `farm --files 2000 --seconds 30 --empty` | Rate with no contents | 998; 885; 952 | 1,725; 1,869; 1,760 | 4,000: **missed** |
| `farm --files 10000 --seconds 15` | Rate with larger trees | 505; 412; 470 | 643; 687; 662 | No slower: met |
| `farm --files 2000 --seconds 5 --no-repeats` | Rate when every byte is new | 63; 72; 86 | 120; 92; 98 | No slower: met |
| | Its `syncfs` p99, s | 10.5; 9.2; 7.9 | 1.8; 2.5; 3.5 | |
| `shared --seconds 5` | Rate in one directory | 849; 856; 840 | 1,182; 1,214; 1,157 | No slower: met |
| `replay` | Seconds to save 10 million changes after a crash | 2.78; 2.72; 2.62 | 2.57; 2.35; 2.32 | No slower: met |
| `recall --rounds 30 --seconds 1` | A listing behind 50,000 unsent creates: p50, ms | 81; 80; 88 | 77; 68; 69 | No slower: met |
| | Its p99, ms | 113; 118; 106 | 93; 111; 89 | |

![The rates of both builds, with the goals dotted](../../docs/data/one-machine.svg)
