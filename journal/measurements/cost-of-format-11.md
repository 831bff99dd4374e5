# What format 11 and its fixes cost

efacf328 is from before them, and 5c3f43f5 is 36 commits later. Later fixes were not timed. The two ran in turn, the older first, three times each, with no warm-up.
**The farms' rates and the Linux job's time are inside the older build's own range, but that range is too wide to rule out a cost.** By medians the farm is 11% slower, 17% with no repeats, and the job takes 2% less time.
The servers' time for a change is above the older range, by medians 8% and 28% more. So are two of the commands on trees, and a sealed, bind-mounted toolchain. None of these was traced.

The machine is a virtual one that ran nothing else: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18 and ext4. Each cluster has three servers, a round trip of 0.5 ms, and its store in a directory.
Each turn ran the commands below in order, and was cut off after about 230 s. A cell says "none" where that left no figure. The ratio is the newer median over the older, and the last column places the newer median.

| Processor time that the host withheld, s | efacf328 | 5c3f43f5 |
|---|---|---|
| The farm | 2; 69; 77 | 27; 168; 100 |
| The farm with `--no-repeats` | 0; 11; 42 | 20; 103; 86 |
| The Linux job and the empty jobs | 4; 313; 75 | 24; 83; 36 |
| Trees and seals | Under 1 | Under 1 |

So the host took more from the newer build in every pair of farms, and more from the older one in two of the three pairs of jobs.

## The farm

    scripts/bench-case farm --sessions 4000 --files 2000 --seconds 20
    scripts/bench-case farm --sessions 4000 --files 2000 --seconds 5 --no-repeats

| | efacf328 | 5c3f43f5 | Ratio of medians | Against the older range |
|---|---|---|---|---|
| Thousands saved a second | 429.6; 504.2; 527.9 | 574.0; 396.1; 449.3 | 0.89 | Inside |
| `syncfs` p99, s | 1.80; 0.64; 0.73 | 0.66; 0.84; 0.90 | 1.15 | Inside |
| Servers' µs for a change | 19.35; 19.79; 18.34 | 18.56; 21.25; 20.96 | 1.08 | **Above** |
| The generator's µs for a change | 28.27; 25.07; 23.94 | 23.66; 28.05; 26.82 | 1.07 | Inside |
| `--no-repeats`: thousands saved a second | 73.9; 47.1; 64.6 | 76.0; 53.2; 53.9 | 0.83 | Inside |
| Its `syncfs` p99, s | 8.65; 11.14; 7.67 | 5.31; 9.18; 8.78 | 1.02 | Inside |
| Its servers' µs for a change | 61.1; 86.0; 72.6 | 61.6; 94.1; 93.2 | 1.28 | **Above** |
| Its generator's µs for a change | 135.5; 142.9; 114.8 | 112.7; 133.6; 134.9 | 0.99 | Inside |

In all twelve runs no answer was wrong, no call failed, and nobody was evicted.
In the first pair, which the host disturbed least, the newer build was the faster in both farms, and its servers took 4% less and 1% more time for a change. The other two pairs can't tell the fixes' cost from the host's.

## Jobs

    scripts/bench-run target/release/deputy run start

| | efacf328 | 5c3f43f5 | Ratio of medians | Against the older range |
|---|---|---|---|---|
| `tar x`, s | 37.26; 62.95; 41.40 | 43.46; 52.16; 42.34 | 1.05 | Inside |
| `make tinyconfig`, s | 10.14; 10.78; 10.82 | 10.19; 10.97; 10.01 | 0.95 | Inside |
| `make -j32`, s | 22.45; 40.44; 27.80 | 24.70; 28.92; 25.24 | 0.91 | Inside |
| `rm -rf`, s | 11.40; 15.48; 12.74 | 12.62; 14.17; 13.28 | 1.04 | Inside |
| **The job**, s | 81.26; 129.67; 92.78 | 90.98; 106.24; 90.89 | 0.98 | Inside |
| A second `make`, s | 2.27; 3.36; 2.61 | 2.35; 2.38; 2.19 | 0.90 | Inside |
| Ten `git status`, s | 0.18; 0.23; 0.18 | 0.19; 0.21; 0.21 | 1.17 | Inside |
| An empty job, three times in each run, s | 0.11, 0.08, 0.08; none; 0.13, 0.10, 0.11 | 0.11, 0.08, 0.09; 0.13, 0.10, 0.10; 0.13, 0.10, 0.10 | 0.95 | Inside |

Each `syncfs` took at most 0.01 s. The older build's second run was stopped after 170 s, when the Linux job was over and no empty job had reported. That turn left no time for trees or seals.

## Whole trees

    scripts/bench-trees 50000

The older build's range is of only two runs, here and below.

| | efacf328 | 5c3f43f5 | Ratio of medians | Against the older range |
|---|---|---|---|---|
| `deputy unpack`, s | 1.804; none; 1.829 | 1.838; 2.243; 1.798 | 1.01 | **Above** |
| `deputy clone` of another mount's tree, s | 0.690; none; 0.722 | 0.706; 0.893; 0.772 | 1.09 | **Above** |
| `deputy remove` of the mount's own tree, s | 0.233; none; 0.305 | 0.257; 0.269; 0.270 | 1.00 | Inside |
| `deputy remove` of another mount's, s | 1.295; none; 0.743 | 0.765; 0.863; 0.777 | 0.76 | Inside |

## Seals

    scripts/bench-seals 3

These are a shared toolchain's times over the local disk's. The newer build's second run was cut off before its sealed half.

| | efacf328 | 5c3f43f5 | Ratio of medians | Against the older range |
|---|---|---|---|---|
| Unsealed, by the mount's path | 6.44; none; 6.73 | 6.54; 6.55; 5.90 | 0.99 | Inside |
| The same in a job | 5.90; none; 6.11 | 6.80; 5.66; 6.41 | 1.07 | **Above** |
| Unsealed and bind-mounted | 4.24; none; 3.93 | 5.07; 5.18; 4.87 | 1.24 | **Above** |
| The same in a job | 4.00; none; 5.44 | 5.51; 4.21; 4.98 | 1.06 | Inside |
| Sealed, by the mount's path | 3.01; none; 3.49 | 3.70; none; 3.47 | 1.10 | **Above** |
| The same in a job | 3.18; none; 3.38 | 3.47; none; 3.29 | 1.03 | Inside |
| Sealed and bind-mounted | 1.28; none; 1.36 | 1.74; none; 1.61 | 1.27 | **Above** |
| The same in a job | 1.67; none; 1.33 | 1.88; none; 1.71 | 1.20 | **Above** |

The local disk's own time varied: 140 to 210 ms beside the older build, and 133 to 213 ms beside the newer, where it was mostly shorter. That raises the newer ratios.
The next table has the shared toolchain's time in ms, which is each ratio times its local time. There only the sealed, bind-mounted rows stay above the older range, by 7 and 8%.

| | efacf328 | 5c3f43f5 | Ratio of medians | Against the older range |
|---|---|---|---|---|
| Unsealed, by the mount's path | 972; none; 956 | 909; 1022; 861 | 0.94 | **Below** |
| The same in a job | 1009; none; 996 | 959; 1206; 878 | 0.96 | **Below** |
| Unsealed and bind-mounted | 729; none; 711 | 720; 855; 716 | 1.00 | Inside |
| The same in a job | 840; none; 789 | 766; 829; 667 | 0.94 | **Below** |
| Sealed, by the mount's path | 560; none; 489 | 555; none; 465 | 0.97 | Inside |
| The same in a job | 528; none; 588 | 590; none; 497 | 0.97 | Inside |
| Sealed and bind-mounted | 220; none; 220 | 258; none; 214 | 1.07 | **Above** |
| The same in a job | 266; none; 257 | 286; none; 279 | 1.08 | **Above** |
