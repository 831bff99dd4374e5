# Where the serving thread runs

**Problem.** tar makes about 10 requests a file. Left to the scheduler, tar and the serving thread each wake an idle core for every
one of them. A FUSE server that does nothing took 6.7 s for 10,007 files of Linux that way, and 1.08 s pinned with tar to one core.

**Tried on that server** (quiet 32-core virtual machine, Linux 7.3; create + close a second, then tar): unpinned 4,500 and 6.7 s; only
`SCHED_IDLE` 4,700 and 6.1 s; only pinned 5,800 and 6.2 s; both pinned 24,900 and 1.08 s. So it has to be on the caller's core, and the
caller has to stay there, which it does if the core counts as idle.

**Choice.** Follow a caller that has made 16 requests in a row, as `SCHED_IDLE`. A guard at ordinary priority ends that after 2 ms
without progress, so a lock that the serving thread holds is stuck no longer than that. c18363f is the plain thread, e814ef9 adds
following, and `--no-follow` turns it off. With the real adapter over a core that kept the tree in memory, two runs each:

| | create + close a second | tar, s | rm, s |
|---|---|---|---|
| plain thread | 3,800; 4,400 | 7.04; 6.64 | 1.78; 1.73 |
| following | 22,200; 21,100 | 1.25; 1.26 | 0.33; 0.32 |
| plain, pinned with its caller | 22,000; 21,300 | 1.14; 1.13 | 0.30; 0.27 |
| 4 cores with 4 spinning loops, plain | 9,500; 4,400 | 5.92; 5.89 | 1.85; 2.05 |
| the same, following | 10,400; 11,400 | 2.34; 2.19 | 0.82; 0.86 |

**A wrong guess:** that the guard makes following harmless on any machine. At a load average of 115 to 170, six alternating runs of tar took
1.8 to 7.3 s following (median 2.5) and 1.4 to 3.4 s plain (median 1.9). With no core idle there is nothing to gain, so the mount no longer
follows while more threads are runnable than there are cores. Five alternating runs after that, at a load of 150: 1.00 to 1.41 s
(median 1.12), against 0.96 to 1.32 s (median 1.09) with `--no-follow`.

## The whole system beside its peers

`scripts/bench-mount DIR` runs the same job anywhere. 10,007 files, round trip 0.5 ms, three servers, `syncfs` included. The machine was
shared throughout, so the load average is given.

| | load | create + close a second | tar, s | rm, s |
|---|---|---|---|---|
| do-nothing server, pinned with its caller | 60 | 25,200; 25,500 | 1.07; 1.04 | 0.30; 0.30 |
| Deputy, nothing pinned | 60 | 15,300; 16,900 | 1.87; 1.51 | 0.47; 0.44 |
| Deputy with `--sync` | 150 | | 228 | |
| MooseFS 3 | 2 | | 81.4; 81.0; 78.7 | 13.8; 14.4; 13.8 |
| CephFS 16, `ceph-fuse` | 2 to 12 | | 56.1; 63.7; 73.6 | 31.9; 43.2; 40.6 |

- `make -j16` of a tiny kernel, both at once on the same 16 cores at a load of about 120: 162 s against 72 s on ext4, and in a second
  run 47 s against 22 s. That build made about 1.7 million requests and waited for 81 round trips; the one serving thread ran for 16 s. Each `open`
  and `close` costs three requests, and every name is asked for again each second. Longer timeouts and more threads are untried.
- Through a second mount, at a load of 75, of a tree that the first had just written: `find -size` 0.92 s and 26 round trips, `tar c` 1.98 s and
  6, `rm -rf` 1.22 s and 32. Of 50,000 files just created: `ls -f` 71 and 87 ms; `ls -l` 2.8 s and 155 round trips. That had not finished
  after 16,000 round trips before a listing taken without a right counted for read-ahead.

## A mount's memory

**Problem.** A tree of 200,000 files may cost 200 MB beside the cache of contents. Empty files took 123 MB, but Linux unpacked three times
(251,000 files) took 337. The first guess, 800 bytes more of our own for each file, was wrong: a mount that only looks at every file of
such a tree has 125 MB in all. The rest was memory that buffers of contents had passed through, and that the allocator kept resident.

Resident MB less the 268 of a full cache, for three copies of the first 66,667 files of Linux (3.7 GB). Three `tar x` at once wrote them, then
three `tar c` read them through a second mount. Test profile, one run each, load average about 100.

| | writer (peak) | reader (peak) |
|---|---|---|
| the allocator's defaults | 276 (291) | 566 (566) |
| no huge pages, and a forced collection each second | 200 (212) | 263 (302) |
| no huge pages, and free pages returned at once | 141 (154) | 186 (186) |

**Choice.** The last, for mounts only (`memory.rs`). **It costs speed on large files**, since each buffer is faulted in anew. In two runs,
writing 1,500 MiB took 3.8 and 3.1 s instead of 1.8, and reading them 3.7 and 3.4 s instead of 2.4 and 2.2. Unpacking 170 MB of Linux took 3.9
and 3.7 s against 4.1 and 3.9. The figures in the sections above are from before this. `MIMALLOC_PURGE_DELAY=1000` in a mount's environment buys
most of that speed back (writing 2.8 and 2.1 s, reading 2.2 and 2.4).
A pool of buffers might give both, and is untried. The tables of inodes double at about 229,000, so the
limit is not promised beyond that.

## Following works on Linux 7.3, and only half on 6.18

On quiet 32-core machines at 7dfabc2, the job took 1.1 times the floor on 7.3, and 2.9 times on 6.18. Sampling both threads every 3 ms on 6.18 showed why.
The serving thread was at idle priority nearly throughout, but the scheduler moved the caller off its core all the same, and they were together in about a
quarter of the samples. [A later look](serving-in-parallel.md#why-following-works-only-half-on-618) points to the load balancer. Binding the caller too would work, but its children would inherit that, so we don't.
