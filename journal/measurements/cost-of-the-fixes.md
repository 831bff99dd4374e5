# What the fixes since af270e7 cost

Each bug's file says what its own fix cost. This is all of them together: old and new in turn, three times each, on a 32-core virtual machine that ran nothing else. Nothing was tuned.

    scripts/bench-case farm --sessions 4000 --seconds 30 --files 10000
    scripts/bench-case farm --empty --sessions 4000 --seconds 15
    scripts/bench-case replay
    RUNS=1 scripts/bench-worker target/release/deputy job warm

The first series is from before the leader [counted its inbox](../bugs/shards/overloaded-server-evicts.md). The host withheld processors during the first two runs of each build.

| | af270e7 | bdc544d |
|---|---|---|
| Farm with contents, saved a second | 191,000; 178,000; 586,000 | 65,000; 269,000; 301,000 |
| Evictions | 2,194; 8; 0 | 2,589; 848; 2,162 |
| Empty farm, saved a second | 1,129,000; 587,000; 625,000 | 902,000; 715,000; 732,000 |
| Evictions | 0; 0; 41 | 0; 0; 0 |
| Replay, s | 2.9; 3.2; 2.2 | 2.7; 2.5; 2.5 |
| `tar x` and `syncfs`, s | 4.2; 3.4; 3.0 | 6.1; 5.2; 5.1 |
| `rm -rf` and `syncfs`, s | 2.0; 1.7; 1.4 | 1.4; 1.2; 1.1 |
| Warm `git status`, ms | 100; 76; 71 | 759; 719; 671 |
| Warm `du`, ms | 161; 131; 118 | 960; 825; 653 |
| Warm `grep -r`, ms | 992; 963; 810 | 2,284; 2,275; 1,751 |

The farm with contents again, on another such machine:

| | af270e7 | 2cede46 |
|---|---|---|
| Saved a second | 553,000; 485,000; 91,000 | 438,000; 429,000; 401,000 |
| `syncfs` p99, s | 2.8; 3.6; 9.3 | 1.7; 2.5; 3.8 |
| Uploaded, GB | 4.4; 7.9; 5.6 | 8.2; 8.6; 7.3 |
| Evictions | 0; 0; 3,759 | 0; 0; 12 |
| Failed calls | 0; 0; 6,181 | 0; 0; 16 |
| Wrong answers | 0; 0; **1** | 0; 0; 0 |

That wrong answer, among af270e7's thousands of evictions, is not traced. No run of a newer build had one, which does not show that it is gone.

All of them again, on a third machine, once the leader counted every queue:

| | af270e7 | 9743d48 |
|---|---|---|
| Farm with contents, saved a second | 225,000; 248,000; 392,000 | 452,000; 416,000; 470,000 |
| `syncfs` p99, s | 10.4; 3.4; 3.8 | 2.8; 4.3; 3.4 |
| Evictions | 2,722; 1,472; 0 | 0; 0; 0 |
| Failed calls | 4,443; 2,525; 0 | 0; 0; 0 |
| Wrong answers | **1**; 0; 0 | 0; 0; 0 |
| Empty farm, saved a second | 982,000; 822,000; 898,000 | 1,149,000; 938,000; 1,347,000 |
| Replay, s (on a fourth) | 3.4; 2.2; 2.2 | 2.4; 2.6; 2.7 |
| `tar x` and `syncfs`, s | 3.1; 3.9; 3.8 | 4.8; 5.5; 4.8 |
| `rm -rf` and `syncfs`, s | 1.6; 1.9; 1.9 | 1.1; 1.3; 1.2 |
| Warm `git status`, ms | 105; 118; 88 | 703; 1,024; 698 |
| Warm `du`, ms | 139; 164; 170 | 803; 848; 815 |
| Warm `grep -r`, ms | 1,121; 978; 996 | 1,814; 2,317; 1,874 |

So af270e7 has given a wrong answer twice, each time among thousands of evictions. The newer build had no evictions, so these runs say nothing of whether that is gone.
It may be the benchmark's own mistake: one session checks another's unsaved directory, and if its owner is evicted meanwhile, the lost names count as a wrong answer. That is from reading, since the text of neither was kept.

The benchmark does make that mistake. At 5767cf2 its workers' threads were stopped for 3 s at a time, and it reported 7 wrong answers among 18 evictions. An inspector's finding reaches the owner before the news of
its eviction does. In a copy whose owner syncs before it judges, 279 evictions gave 115 such findings, all of missing names, and the owner's sync failed after every one. No answer was wrong.
That fits af270e7's two, though it can't prove what they were.

All of them once more, on one more such machine, with Linux 6.18. The warm figures are of a run straight after another.

| | af270e7 | 8729fed |
|---|---|---|
| Farm with contents, saved a second | 195,000; 283,000; 548,000 | 448,000; 471,000; 441,000 |
| `syncfs` p99, s | 3.4; 4.0; 2.8 | 2.9; 3.9; 3.8 |
| Evictions | 528; 2,155; 0 | 0; 0; 0 |
| Failed calls | 826; 3,623; 0 | 0; 0; 0 |
| Wrong answers | 0; **1**; 0 | 0; 0; 0 |
| Empty farm, saved a second | 696,000; 580,000; 640,000 | 1,277,000; 1,245,000; 1,185,000 |
| Replay, s | 2.5; 2.7; 2.6 | 2.9; 2.8; 3.3 |
| `tar x` and `syncfs`, s | 4.3; 3.7; 3.7 | 5.5; 5.0; 5.4 |
| `rm -rf` and `syncfs`, s | 1.8; 1.8; 1.8 | 1.3; 1.2; 1.2 |
| Warm `git status`, ms | 90; 98; 82 | 680; 669; 729 |
| Warm `du`, ms | 139; 142; 140 | 811; 731; 855 |
| Warm `grep -r`, ms | 958; 1,126; 992 | 1,878; 1,788; 1,873 |

Neither build had an eviction, a failed call or a wrong answer in the empty farm or the replay. In its one run without evictions, af270e7's farm with contents was faster than any of the newer build's.
Its third wrong answer was again among thousands of evictions, and again its text was not kept.

And again on another, with Linux 6.18, now that [a sync takes two commits](../bugs/replication/lone-refusal-becomes-the-standard.md#a-batch-that-only-the-leader-took).
The host withheld 2 to 3% of the processors' time in af270e7's last two runs and 6940e73's first two.

| | af270e7 | 6940e73 |
|---|---|---|
| Farm with contents, saved a second | 302,000; 363,000; 564,000 | 405,000; 441,000; 551,000 |
| `syncfs` p99, s | 5.1; 7.2; 2.7 | 4.2; 3.8; 1.7 |
| Evictions | 1,286; 0; 0 | 0; 0; 0 |
| Failed calls | 2,077; 0; 0 | 0; 0; 0 |
| Wrong answers | 0; 0; 0 | 0; 0; 0 |
| Empty farm, saved a second | 988,000; 757,000; 567,000 | 1,129,000; 1,282,000; 1,214,000 |
| `syncfs` p99, s | 0.52; 0.62; 0.67 | 0.47; 0.47; 0.45 |
| Evictions | 0; 0; 11 | 0; 0; 0 |
| Failed calls | 0; 0; 2 | 0; 0; 0 |
| Wrong answers | 0; 0; 0 | 0; 0; 0 |
| Replay, s | 2.2; 2.5; 2.9 | 2.9; 3.1; 3.2 |
| `tar x` and `syncfs`, s | 3.4; 3.6; 3.4 | 5.3; 5.6; 5.1 |
| `rm -rf` and `syncfs`, s | 1.7; 1.7; 1.6 | 1.2; 1.3; 1.2 |
| Warm `git status`, ms | 94; 88; 91 | 644; 834; 657 |
| Warm `du`, ms | 160; 147; 130 | 878; 964; 875 |
| Warm `grep -r`, ms | 994; 918; 996 | 2,032; 2,066; 2,166 |

Neither build had an eviction, a failed call or a wrong answer in the replay. The fastest farm with contents was again one of af270e7's.
The farms, the replay and `tar` are about where 8729fed's were, and warm `du` and `grep -r` a tenth slower, but that was another machine.
None of these times a lone small sync, where the second commit would show most.

## Since 46539c7

One key for each try, direct reads and writes, announced sizes, vetted transactions and true times, all together. Old and new in turn, three times each, on a quiet 32-core virtual machine, 0.5 ms from three replicas, with the directory store.
The farm is `scripts/bench-case farm --sessions 4000 --seconds 20 --files 2000`, at 131f6f7. The rest is at b5c4dcb: `RUNS=1 scripts/bench-worker target/release/deputy job warm`, and loops of 100-byte appends and 1 MiB reads on two mounts.

| | 46539c7 | Now |
|---|---|---|
| Farm with contents, saved a second | 394,000; 538,000; 509,000 | 463,000; 416,000; 481,000 |
| Its `syncfs` p99, s | 2.5; 2.3; 2.6 | 2.9; 5.4; 3.8 |
| Its blocking round trips for a change | 0.028 to 0.029 | 0.044 to 0.045 |
| `tar x` and `syncfs` of 10,000 files, s | 5.3; 5.3; 4.9 | 6.1; 5.4; 6.0 |
| `rm -rf` and `syncfs`, s | 1.1; 1.2; 1.2 | 1.6; 1.3; 1.4 |
| Warm `grep -r`, s | 1.8 to 2.2 | 2.1 to 2.4 |
| Warm `git status`, s | 0.74 to 0.93 | 0.72 to 0.90 |
| An append, µs | 42; 28; 35 | 39; 38; 33 |
| An append and `fsync`, ms | 2.6; 2.6; 2.5 | 2.5; 2.3; 2.5 |
| An append while another mount has the file open, ms | 0.04; 0.05; 0.03 | 3.4; 3.1; 3.4 |
| Reading 1 MiB, ms | 0.85; 0.80; 0.79 | 1.22; 1.19; 1.05 |
| Reading it again, ms | 0.33; 0.31; 0.29 | 0.93; 1.01; 0.96 |

The farm's extra round trips probably come from `syncfs` giving back its names in shared directories. That was not measured by itself.

## Since 2a979389

The store lease, stamps and twins, reading back, signatures, doubts about pages, and the looks at callers and their ancestors, all together. Old and new in turn, three times each, on a 32-core virtual machine that ran nothing else.

    scripts/bench-case farm --sessions 4000 --seconds 20 --files 2000
    RUNS=1 scripts/bench-worker target/release/deputy job

| | 2a979389 | c8cefcdc |
|---|---|---|
| Farm with contents, saved a second | 325,000; 347,000; 369,000 | 384,000; 349,000; 381,000 |
| `tar x` and `syncfs` of 10,000 files, s | 5.8; 6.2; 5.7 | 6.3; 5.9; 5.8 |
| `rm -rf` and `syncfs`, s | 1.38; 1.37; 1.34 | 1.47; 1.48; 1.46 |
| Processor time that the host withheld, s | 20; 72; 41 | 16; 24; 18 |

`rm -rf` takes 7% longer. The farm and `tar` show no cost, but the host withheld more from the older build, so they could hide one of a tenth. The store was a directory, so they leave out the reading back of writes to S3. Evictions were not recorded.

An earlier series on another machine had 301,000, 292,000 and 433,000 for 2a979389, and 261,000, 396,000 and 437,000 for d67abbcf. There `tar` and `rm -rf` were level.

The same commands on a third machine, with held pages, tokens and endorsements too:

| | 2a979389 | bf3cc75a |
|---|---|---|
| Farm with contents, saved a second | 360,000; 434,000; 338,000 | 414,000; 392,000; 385,000 |
| Its `syncfs` p99, s | 3.5; 2.9; 4.0 | 4.0; 3.8; 2.5 |
| `tar x` and `syncfs` of 10,000 files, s | 5.2; 5.4; 6.5 | 5.4; 5.8; 5.9 |
| The same on the local disk, s | 1.2; 0.9; 1.1 | 0.9; 1.1; 1.3 |
| `rm -rf` and `syncfs`, s | 1.23; 1.35; 1.44 | 1.19; 1.43; 1.29 |
| Processor time that the host withheld, s | 3; 3; 78 | 4; 37; 30 |

Neither had an eviction, a failed call or a wrong answer. Each median of the newer build lies within the older one's range, which is wide: the median `tar` is 7% longer. Neither load maps a file, so the costs of held pages do not show.
