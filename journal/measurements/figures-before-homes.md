# Figures from before homes and packed inodes

These stood in the manual until the builds that they measure were replaced.

## The merge

The machine is an idle virtual one that also makes the load: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18 and one ext4 disk. The cluster has three replicas, fsync, TLS, a round trip of 0.5 ms, and its store in a directory.
Each pair of builds ran in turn, and a cell has all its runs. No answer was wrong, no call failed, and nobody was evicted. ab3137f8 is the previous release, and 73338cdf was never released.

    scripts/bench-case farm --sessions 4000 --files 2000 --seconds 30

| | ab3137f8 | efa9de1e | 73338cdf | 5eb830df |
|---|---|---|---|---|
| Thousands saved a second | 364; 442; 440 | 536; 503; 516 | 484; 529; 491 | **492; 510; 484** |
| `syncfs` p99, s | 4.16; 3.24; 4.33 | 0.61; 0.66; 0.84 | 0.70; 0.58; 0.58 | 0.66; 0.67; 0.67 |
| Servers' µs for a change | 32.6; 28.2; 28.7 | 19.8; 20.6; 20.6 | 21.4; 19.1; 20.3 | 20.6; 20.5; 20.7 |
| Requests to the store for 1,000 changes | | 4.6; 4.7; 4.6 | 2.2; 2.1; 2.2 | 4.7; 4.6; 4.6 |

    scripts/bench-run target/release/deputy run

| Linux 6.1 under `deputy run`, seconds | 73338cdf | 5eb830df |
|---|---|---|
| `tar x` | 43.0; 47.7; 44.2 | 51.5; 51.1; 47.0 |
| `make tinyconfig` | 9.6; 10.5; 9.5 | 10.5; 10.5; 10.3 |
| `make -j32` | 22.3; 22.4; 24.1 | 23.9; 23.5; 28.1 |
| `rm -rf` | 10.8; 12.8; 11.2 | 13.2; 13.0; 13.3 |
| **The job,** with its two syncs | 85.7; 93.4; 89.1 | **99.1; 98.0; 98.7** |
| Processor time that the host withheld, s | 16; 24; 69 | 68; 29; 127 |

**The figures in all later sections are from 73338cdf and the builds before it,** and have not been measured again.

## The farm on many machines

**The farm has held 2,170,000 changes a second for four minutes. The goal asks for a whole job, and through failures, so it is missed.**
A job takes about 16 minutes, and no run has lasted that long. Nor has one measured the peak, half of the servers, or the time of a sync at that rate.

    scripts/bench-machines load NAME START --threads 3 --files 200000 --rate 600 --seconds S    # on each client machine
    scripts/farm-worker run DIR ARCHIVE END                                                     # on each of 120 real mounts

| Build | Machines: clients, servers, store | Shards | Changes a second | Healthy workers evicted |
|---|---|---|---|---|
| 46539c7, with trees of 10,000 files and no cap | 32, 16, 14 | 32 | 183,000 for two minutes, and files were lost | 3 |
| 73338cdf's line, on one Garage cluster, with no real mounts | 40, 32, 28 | 64 | 1,401,000 for 330 s. `syncfs` p99 was 9 s | 1 |
| 73338cdf's line | 40, 36, 74 | 36 | **2,170,000** from second 40 to 280, and then ever less | 0 |
| The same again | 40, 36, 74 | 36 | 2,080,000 from second 40 to 220, when it was ended | 1 |
| 73338cdf's line, with more shards | 25, 40, 82 | 80 | **50,000:** it collapsed, and did not recover | 285 sessions |

Each row is one run of 4,000 sessions, with three replicas, fsync and TLS. The builds of *73338cdf's line* are from shortly before 6ef26a2b. The last three rows count what the servers committed, since their workers never reported.
Their store is many small clusters of Garage 2.2.0 behind HAProxy, with **one copy and no fsync**. The script has since turned fsync on. The virtual machines have 2 to 8 cores, a round trip of 2 to 3 ms, and tunnels that take about 55,000 packets a second.
The first version was not run here with contents.

![The rate in two runs](../../docs/data/machines.svg)

[The journal](many-machines.md#tenth-run-garages-one-node-for-keys) has the evidence for each limit:

- **The first 40 s** are slower, while the busiest scratch directories move to other shards.
- **One Garage cluster** keeps a bucket's keys on one node, which can't take the builds' outputs.
- **After 280 s** the load generator's cache, which stands in for the workers' disks, lost their sources. That is mended, but no run has been long enough to show it.
- **Each worker's packets grow with the number of shards.** With 80, some client machines could not carry them.

One more run, of 6ef26a2b on the same 150 machines, had faults. It had reached 1,910,000 a second. Rates are means of 20 s, so they hide shorter dips.

| Second | Fault | Changes a second |
|---|---|---|
| 66 | The leader of shard 0 is killed for 15 s, without closing its connections | 1,850,000 |
| 101 | A server gets 50 ms of delay and 20 disk operations a second, for 22 s | 1,710,000 |
| 136 | 200 workers are cut off for 12 s | 1,040,000, and then 1,530,000 |
| 166 | Four shards are added | 800,000, with an overloaded server. The command had not ended 50 s later |
| 191 | A server is destroyed | 800,000 |
| 216 | All servers are killed, and started 5 to 9 s later | 130,000 to 430,000 in the last minute. Shards took up to 26 s to get a leader, and **about 80 healthy workers were evicted** |

The real mounts finished 821 jobs. One more failed to start, and two were still waiting at the end. The 48 kept trees that there was time to compare were right from other machines.
Four mounts' 37,555 recorded calls broke no promise, given that clocks differed by 15 ms. `fsck` did not finish.

## The farm on one machine

From here on, the machine and the cluster are [as above](#the-merge).
*Now* is commit 41afdf77 in this section, and 46539c7 is an earlier release. No answer was wrong, no call failed, and nobody was evicted.

    make build
    scripts/bench-case farm --sessions 4000 OPTIONS
    scripts/bench-case replay

| Options | Measure | 46539c7 | Now | Goal |
|---|---|---|---|---|
| `--files 2000 --seconds 60` | Thousands saved a second | 565; 560; 471 | **608; 594; 600** | 1,300: **missed** by 54% |
| | Servers' µs for a change | 21.0; 21.5; 24.8 | 17.4; 17.8; 17.9 | 9: **missed,** twice that |
| | Clients' µs for a change | 24.7; 24.2; 26.2 | 21.8; 22.3; 22.2 | |
| | `syncfs` p99, s | 2.88; 3.28; 4.26 | 0.61; 0.58; 0.64 | 1: met |
| `--empty --seconds 30` | Thousands saved a second | 1,455; 1,447; 1,353 | **2,073; 1,858; 2,088** | 3,000: **missed** by 31% |
| | Servers' µs for a change | 9.8; 10.0; 10.4 | 7.4; 8.3; 7.3 | |
| `--files 10000 --seconds 20` | Thousands saved a second | 553; 526; 464 | 438; 431; 436 | No slower: **missed** by 17% |
| | `syncfs` p99, s | 1.82; 2.36; 2.75 | 0.83; 0.82; 0.74 | |
| `--no-repeats --seconds 6` | Thousands saved a second | 103; 65; 75 | 53; 80; 71 | No slower: **missed** by 6% |
| | `syncfs` p99, s | 3.5; 9.7; 4.8 | 11.7; 3.0; 2.5 | |
| `replay` | Seconds to save 10,000,000 changes after all servers are killed | 2.93; 2.62; 2.83 | 2.13; 2.33; 2.12 | No worse: met |

Misses compare medians. [The journal](slower-farms.md) has the trials behind these reasons:

- **With contents,** 1.3 million a second leaves 25 µs of the machine for a change. Servers and clients take 40.
- **With empty files,** 3 million leaves 10.7 µs, and they take 13.7.
- **With 10,000 files,** a third of the processors are idle while workers wait. They make half as many round trips again as before, and a busy shard takes input on a beat, which lengthens each.
- **With no repeats,** the disk is saturated. Uploads that queue for 2 s are sent through the servers too, and so are written twice. In two of the runs, those connections used up the generator's 20,000 descriptors.

## A job under `deputy run`

    scripts/bench-run target/release/deputy

This unpacks, builds and removes Linux 6.1. From here on, the build is commit 5b173b73. *The job* is the sum of the rows above it.
The host withheld processors in the second of three runs, and in that of 46539c7.

| Seconds | The local disk | `deputy run` | With `deputy unpack` and `remove` |
|---|---|---|---|
| `tar x` | 3.8; 3.8; 4.0 | 51.8; 50.7; 45.8 | 3.8; 3.1; 3.5 |
| `syncfs` | 1.0; 1.3; 1.2 | 0.01; 0.01; 0.01 | 0.04; 0.01; 0.01 |
| `make tinyconfig` | 6.5; 7.1; 6.6 | 10.6; 10.3; 9.9 | 10.4; 10.0; 11.1 |
| `make -j32` | 14.6; 17.2; 14.7 | 25.2; 30.9; 24.4 | 22.3; 30.0; 22.9 |
| `rm -rf` and `syncfs` | 13.3; 14.3; 12.9 | 12.1; 11.9; 12.8 | 1.3; 1.4; 1.2 |
| **The job** | 39.3; 43.7; 39.4 | 99.7; 103.8; 92.8 | 37.8; 44.4; 38.8 |
| `make` again | 1.34; 1.34; 1.29 | 2.24; 2.22; 2.23 | |
| Warm `git status` of 9,879 files, ten times | 0.14; 0.15; 0.13 | 0.22; 0.25; 0.22 | |

| Under `deputy run` | Measured | Goal |
|---|---|---|
| The job, over the disk's | 2.5 | 1.15: **missed** |
| The same with `unpack` and `remove` | 0.99 | 0.85: **missed** |
| `make -j32`, over the disk's | 1.7 | 1.25: **missed** |
| `make` again | 1.7 | 1.5: **missed** |
| `git status` | 1.6 | 1.5: **missed** |
| Eight small jobs at once, over one | 1.76; 1.57; 1.70 | 2: met |
| An empty job, nine runs | 0.13 to 0.16 s | 0.2 s: met |

This disk's slow `rm` flatters the first two ratios. Without that row they are 3.3 and 1.4.
The time goes on the kernel's requests: 14 for each file that `tar` makes, at 19 µs or more each, and two for each `open`. [The journal](tar-under-run.md#the-roofline) has the roofline.

## Whole trees

    scripts/bench-trees 200000

| 200,000 files, no two alike | Seconds, sync included | Goal |
|---|---|---|
| `deputy unpack` | 9.9; 7.2; 6.3 | 4: **missed** |
| `deputy clone` of another mount's tree | 20.7; 13.2; 12.4 | 2: **missed** |
| `deputy remove` of the mount's own tree | 0.93; 0.97; 0.87 | 1: met |
| `deputy remove` of another mount's | 2.03; 2.08; 2.13 | 1: **missed** |

A clone still reads every byte that it copies. The other two misses are not traced.

## A plain mount, and the first version

    scripts/bench-run target/release/deputy mount

The first version is commit 9bdb540. It ran in turn with that build, and 46539c7 with the local disk above.
**There is one run of each, on hosts that withheld processors,** most of all from the first version. So only large differences count.

| Seconds | First version | 46539c7 | Now | Over the disk's | Goal |
|---|---|---|---|---|---|
| `tar x` | 151 | 53 | 75 | 20 | |
| `make tinyconfig` | 12 | 10 | 13 | 2.0 | |
| `make -j32` | 44 | 78 | 79 | 5.4 | 3: **missed** |
| `rm -rf` | cut off | 9 | 15 | 1.1 | |
| **The job** | over 206 | 151 | 182 | 4.6 | 2: **missed** |
| `make` again | 2.0 | 15.9 | 15.2 | 11 | 7: **missed** |
| Warm `git status`, ten times | 0.17 | 4.1 | 5.6 | 40 | 20: **missed** |

On 46539c7's host, that build took 55, 12 and 77 s for the first three rows, before a time limit ended it. So no change since that release is shown.
The first version let the kernel cache names, which [gave stale answers](../bugs/kernel/stale-names.md). Now each step of a path asks the mount.

| `farm --sessions 4000`, thousands saved a second | First version | Now |
|---|---|---|
| Empty files, 10 s | 120; 1,257; 1,175 | 1,173; 1,179; 1,492 |
| Its simpler `--contents --files 2000`, 4 s | 46, with 65 failed calls | [Above](#the-farm-on-one-machine) |

## Slow stores

    deputy bench farm --sessions 200 --files 2000 --rate 150 --seconds 40 --threads 2

Here one server has 8 shards, and the store is a stand-in for S3 that is not in this repository. Each cluster has eight cores, and keeps its files in memory. The rate is capped at 30,000.
There are two runs of each, and nobody was evicted. *Before* is from [separate runs](../decisions/contents/stored-once-on-a-slow-store.md), with the index's previous design.

| Store | Saved a second | Share of the first row (goal) | Sent over new bytes (goal: 1.2) | Requests for 1,000 changes (before) |
|---|---|---|---|---|
| No latency | 28,800; 28,700 | | | |
| 20 ms, 60 MB/s | 26,400; 26,300 | 92% (85%) | 1.04; 1.04 | 13.2; 13.1 (27) |
| 20 ms, 200 MB/s, of which 12 for shared packs | 27,300; 27,300 | 95% (85%) | 1.02; 1.04 | 13.1; 13.2 (20 to 22) |
| 150 ms, 10 MB/s a connection | 21,400; 21,200 | 74% (70%) | 1.07; 1.07 | 13.8; 13.8 (14 to 15) |

Those goals are met. That stored bytes and the servers' memory stay flat for ten minutes is **not measured** on one machine.
