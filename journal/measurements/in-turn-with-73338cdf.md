# The farm and the Linux job, in turn with 73338cdf

The merge of 73338cdf was to make neither the farm nor the Linux job more than a tenth slower. At 5eb830df [the job was about that much slower](figures-before-homes.md#the-merge). **At d552b967 the condition holds.**
By medians, its farm is 19% faster, though the ranges overlap, and its job takes 12% less time. [The manual](../../docs/PERFORMANCE.md#the-farm-on-one-machine) has every run of the farm, and [another entry](jobs-at-the-release.md#the-linux-job) those of the job.

Each turn ran the farm and then the job, with no warm-up, and d552b967's turns ran the job on ext4 in between. The host withheld 41, 113 and 33 s of processor time from 73338cdf's turns, and 54, 26 and 22 s from d552b967's longer ones.
So the middle turn of 73338cdf was the most disturbed, and its job was no slower than the other two.

176e7363 had saved up to 684,000 changes a second on another machine, as below. It has not run in turn with d552b967, so a loss since then is not ruled out. [A shorter run](../decisions/shards/waits-for-shared-names.md) around one of the changes in between showed none beyond the noise.

The rest of this entry stood in the manual until those runs.

## The farm on one machine

The machine is an idle virtual one that also makes the load: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18 and one ext4 disk. The cluster has three servers, a round trip of 0.5 ms, and its store in a directory.
The two builds ran in turn, and the host withheld processors in the second pair. 98dcad37 has neither packed inodes nor the single index. No answer was wrong, no call failed, and nobody was evicted.

    scripts/bench-case farm --sessions 4000 --files 2000 --seconds 30
    scripts/bench-case shared --seconds 5

| | 98dcad37 | 176e7363 | Goal |
|---|---|---|---|
| `farm`: thousands saved a second | 468; 387; 516 | **684; 553; 668** | 1,100: **missed** |
| `syncfs` p99, s | 0.80; 0.75; 0.70 | 0.51; 0.61; 0.54 | 1: met |
| Servers' µs for a change | 22.7; 23.7; 20.4 | 14.7; 17.1; 14.9 | 8: **missed** |
| Requests to the store for 1,000 changes | 4.9; 5.3; 4.6 | 1.43; 1.47; 1.43 | 1.04: **missed** |
| `shared`: thousands saved a second | 1,010; 881; 1,016 | 1,231; 1,033; 1,290 | No slower: met |

With `--empty`, a34b264f saved 2.10 to 2.21 million a second, against a goal of 4. A replica [keeps 42 bytes in memory](../decisions/shards/packed-inodes.md) for each of 20 million empty files.

## A job

    scripts/bench-run target/release/deputy disk run trees

This unpacks, builds and removes Linux 6.1 on the 32-core machine above. The first two columns ran in turn. The others are from other machines of that kind, and the run of 1df1cea9 was cut off by a time limit.

| Seconds | The local disk | `deputy run`, fe4b623d | `deputy run`, 1df1cea9 | With `deputy unpack` and `remove`, 4d875643 |
|---|---|---|---|---|
| `tar x` and `syncfs` | 5.2 | 42.2 | 38.3 | 4.1 |
| `make tinyconfig` | 7.1 | 10.0 | 10.7 | 9.7 |
| `make -j32` | 15.2 | 22.7 | 24.3 | 25.2 |
| `rm -rf` | 13.2 | 11.5 | | 1.3 |
| **The job** | 40.7 | **86.4** | | **40.3** |
| Over the disk's (goal) | | 2.1 (1.3: **missed**) | | 0.93 of 43.2 (0.85: **missed**) |

This disk's slow `rm` flatters those ratios. The time goes on the kernel's requests, of which `tar` makes about 14 for each file. [The journal](../decisions/jobs/links-loads-and-following.md) says what is in the way.
