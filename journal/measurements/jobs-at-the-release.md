# Jobs at the release: what they wait for

[The manual](../../docs/PERFORMANCE.md#a-job) has the figures of c5c3cd26. **Nearly all goals for jobs are still missed.** This records a last search for gains that risk no stale answer. It found one, [a cheaper look at a writer's call](../bugs/jobs/appends-in-a-claim.md#many-pieces-by-the-flag-alone).

## What a job waits for

Times are from 32 idle virtual cores with Linux 6.18, 0.5 ms from three servers, unless a row says otherwise. The commit "Add switches and counters for the look at a direct write's call" has the switches and `scripts/bench-trials`.

| Work | What was found | Why nothing was changed |
|---|---|---|
| `tar` | The reader follows it to another core 2,400 to 3,700 times for 9,879 files | [Every way that was tried](../decisions/jobs/links-loads-and-following.md#what-was-tried-for-tar) gains nothing, or can leave a program bound or slower |
| An empty job | No fixed sleep showed. Under `strace`, which doubles its time, the first session and `mkdir` take 19 to 26 ms, and their save 6 to 9. After the claim, its directory is looked up on three connections in turn, at 4 to 8 ms each | To overlap the lookups would spare about 10 ms of 90, and would reorder recalls around a new claim |
| uv | On a busy machine with Linux 7.3, the clone of its 22,656 names takes 0.4 s, uv 2.0 to 2.4, and the publication 0.4 to 0.5. A clone is one thread's work, in which no function has much over 5% | uv's own part is its absolute paths, each of which must ask for the directories above the claim. To skip the publication of an unchanged cache would break "the last to finish wins" |

**A wrong guess:** that starting 16 worker threads is much of an empty job. Twenty jobs took 1.65; 1.68; 1.82; 1.90; 1.86; 1.68 s with them, and 1.62; 1.65; 1.98; 1.96; 1.78; 1.70 s without.

## Against earlier builds

c5c3cd26 has not run in turn with the builds below, and each ran on another machine of the same kind. Its Linux job took 81 to 85 s against d552b967's 78 to 79, while ext4 took 37 to 38 s against 37 to 39. So a loss of a few percent is not ruled out.
A sealed and bind-mounted toolchain on a plain mount took 1.44 to 1.47 times the disk's time, where two runs of the compiler had given 1.05. That figure was probably noise, but it was not taken again on its build.

## Earlier figures

These stood in the manual before.

### The Linux job

    scripts/bench-run target/release/deputy disk run

This unpacks, builds and removes Linux 6.1 on the same kind of machine. The three ways ran in turn, and each ratio is of their medians.

| Seconds | ext4 | `deputy run`, 73338cdf | `deputy run`, d552b967 | Over ext4's time | Goal |
|---|---|---|---|---|---|
| `tar x` | 3.7; 3.7; 3.6 | 45.4; 43.2; 44.9 | 35.5; 36.9; 35.4 | 9.7 | 5: **missed** |
| `syncfs` | 1.2; 1.1; 1.1 | 0.02 at most | 0.01 | | |
| `make tinyconfig` | 6.7; 6.3; 6.1 | 9.3; 10.5; 10.1 | 10.0; 9.6; 9.3 | 1.5 | |
| `make -j32` | 14.3; 13.4; 13.9 | 23.0; 25.3; 23.2 | 21.4; 22.1; 21.4 | 1.5 | 1.2: **missed** |
| `rm -rf` and `syncfs` | 13.0; 12.5; 12.5 | 12.3; 11.3; 11.4 | 12.2; 10.8; 11.8 | 0.9 | |
| **The job** | 38.8; 36.9; 37.1 | 90.1; 90.3; 89.7 | **79.2; 79.3; 78.0** | **2.1** | 1.3: **missed** |
| A second `make`, with nothing to do | 1.2; 1.1; 1.2 | 2.4; 2.3; 2.2 | 2.0; 2.1; 2.0 | 1.8 | |

This disk's slow `rm` flatters the job's ratio, which is 2.7 without that row. The time goes on the kernel's requests, of which `tar` makes about 14 for each file. [The journal](../decisions/jobs/links-loads-and-following.md) says what is in the way.

    scripts/bench-run target/release/deputy disk trees

With `deputy unpack` and `deputy remove`, one run of 4d875643 took 4.1 s to unpack, 1.3 s to remove, and 40.3 s in all. That is 0.93 of ext4's 43.2 s, and the goal of 0.85 is **missed**.

### Other work in a job

    scripts/bench-run target/release/deputy small

| Seconds, in turn | ext4 | fe4b623d | 1df1cea9 |
|---|---|---|---|
| `tar x` of 10,000 files | 0.44 to 0.53 | 4.77; 4.44; 4.88 | 4.04; 4.39; 4.70 |
| `cp -al` of those | 0.16 to 0.20 | 5.82; 5.15; 6.14 | 2.10; 2.31; 2.46 |
| `rm -r` of both | 0.35 to 0.44 | 4.61; 4.91; 5.30 | 4.28; 4.94; 5.02 |
| 10,000 appends by `>>` | 0.10 to 0.14 | 1.62; 1.61; 1.77 | 1.35; 1.58; 1.60 |
| 20,000 `stat`s by an absolute path | 0.07 to 0.11 | 0.68; 0.75; 0.81 | 0.52; 0.59; 0.61 |

    scripts/bench-run target/release/deputy start step uv listed
    scripts/bench-seals 2

| | Build | Result | Goal |
|---|---|---|---|
| An empty job | fe4b623d | 0.12; 0.09; 0.10 s | 0.05: **missed** |
| A step in a tree of 876,000 files, after 11 s to claim it | fe4b623d | 0.02; 0.02; 0.01 s | 0.05: met |
| uv with `--cache`, its clone and publication included | 1df1cea9 | 2.36; 2.28 s, which is 6.6 times the disk's 0.35 | 3 times: **missed** |
| `tar` while another mount lists its top, over itself alone | fe4b623d | 1.14 | 1.5: met |
| The same while that walks its whole tree | fe4b623d | 1.60 | 1.5: **missed** |

| Preprocessing with a shared toolchain, over the local disk's time, at 1df1cea9 | On a mount | In a job |
|---|---|---|
| Unsealed, by the mount's path; bind-mounted | 5.9; 4.5 | 5.5; 5.1 |
| Sealed, by the mount's path | 2.8 | 3.6 |
| Sealed and bind-mounted (goal 1.1) | 1.05 | 1.32: **missed** |

Each of those is only two runs of the compiler, and the disk's own time varied from 154 to 210 ms.

### Whole trees

    scripts/bench-trees 200000

| 200,000 files, no two alike, at 176e7363 | Seconds, sync included | Goal |
|---|---|---|
| `deputy unpack` | 6.4 | 4: **missed** |
| `deputy clone` of another mount's tree | 2.6 | 1.5: **missed** |
| `deputy remove` of the mount's own tree | 0.9 | 1: met |
| `deputy remove` of another mount's | 2.4 | 1: **missed** |
