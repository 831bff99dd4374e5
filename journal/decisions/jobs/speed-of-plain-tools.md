# The speed of unmodified tools in a job

**Problem.** The Linux job of `scripts/bench-run` took 98 s in a claim, 89 s at 73338cdf, and about 40 s on ext4. The goal was 1.3 times ext4's time, 5 times for `tar` and 1.2 for `make`. **It is missed,** and this says what is in the way.

Times are from 32 idle virtual cores with Linux 6.18, 0.5 ms from three servers on the same machine. Commit a07e09ab has the switches and `scripts/bench-trials`. Counts are from the tracepoint `fuse:fuse_request_send`.

## Each switch by itself

| Seconds | `tar` of 9,879 files | Its migrations | `make tinyconfig` | `make -j32` |
|---|---|---|---|---|
| ext4 | | | 6.8 | 14.3 |
| 73338cdf | 5.16; 5.43 | 2,800 | 9.6 | 24.5 |
| Before | 5.58; 5.86 | 3,300 | 9.9 | 25.7 |
| No look at a caller's ancestors | 5.54; 5.65 | 3,100 | | |
| The same, and the reader spins for 3 ms | | | 10.8 | 24.8 |
| The file clock is not pushed | 5.40; 5.65 | 3,100 | | |
| Free pages are kept for 100 ms | 5.38; 5.44 | 3,000 | | |
| The follower yields before each reply | 5.93; 5.76 | 3,100 | | |
| **The follower watches for its program after each reply** | 4.90; 4.98 | 3,400 | | |
| `tar` is bound to one core | 3.25; 3.27 | 1 | | |
| No workers | | | 9.1 | 25.1 |
| Four readers, and no workers | | | 10.1 | 24.8 |

**What was lost since 73338cdf** is 8% of `tar` and 5% of `make`. The look at ancestors is about a quarter of the first and up to two thirds of the second: each costs a hop to another thread, and about a millisecond.
No single switch has the rest. A profile shows the requests' futures, which have grown to between 4.6 and 9.9 KB, being copied by each layer around them.

**Wrong guesses.** That `tar` is moved because another thread lingers in its core's queue after it has gone to sleep, which a yield would clear. And that one reader, or the workers' spinning, holds `make` back.

## Where `make` loses its time

Half of all cores' time is idle, so it is the serial parts that count. Of 1.1 million requests, 920,000 are the opens and releases of `cc1` and `fixdep`. An `open` waits 41 µs alone and 108 µs under `-j32`, which comes to under 2 s for each core.
The surprise was `ar`. For a thin archive it resolves each member's absolute path, which made 36,000 requests on the job's other connection, most of them in the serial end of the build, at 120 to 170 µs each.
`npm ci` uses only absolute paths, and 104,000 of its 242,000 requests were those.

## What was done

| Change | Gain by itself |
|---|---|
| The claim's own name has an endless timeout on the other connection. Nobody can change it, and the daemon already gave the same answer each time | Halves those requests for a job at the top of the mount: 52,000 fewer for `npm ci`, 29,000 for `make` |
| A thread that keeps passing through a shared parent into its claim goes without the look ahead | A read of `/proc` for each absolute path. Not timed |
| After a reply, the follower sees whether the next request is there. If not, it spins, and looks for its program at once | 13% of `tar`. It was [tried before](../../measurements/tar-under-run.md#what-was-tried), and gained nothing where no other thread ran. It now rests for 32 requests after each false alarm |
| The daemon looks at the kernel's attributes only if it has sent those. Each look makes the dentry expire | A lookup for each append by `>>`: six requests, not seven. 10,000 of 25,000 lookups for `cp -al` |
| A job's daemon keeps free pages for 25 ms | About 5% of `tar`. Writing 700 MB took 1.7 s, not 2.7, and reading it 0.7, not 1.2, on a busy machine. It costs 26 MB, so other mounts go without |
| The answer about a thread's ancestors is renewed by use, for up to 2 s | At most the row above: 1 to 4% of `tar` |
| Futures are boxed at once, and a claim's calls skip the rules for the kernel's caches | Not timed apart |

## All of it together

`scripts/bench-run`, in this order, at 087cd23b (before) and 4d875643 (after). The host was noisy: the same build took 118 and 91 s. So **the gain of 3 to 7% for the job is within the noise,** and the 13% for `tar` showed in one pair of two.

| Seconds | `tar` | `make tinyconfig` | `make -j32` | `rm` | The job |
|---|---|---|---|---|---|
| ext4 | 4.4 | 6.9 | 16.6 | 14.1 | 43.2 |
| Before | 63.4 | 12.2 | 28.6 | 14.1 | 118.2 |
| After | 54.8 | 14.5 | 29.3 | 11.1 | 109.8 |
| After, with `unpack` and `remove` | 4.1 | 9.7 | 25.2 | 1.3 | 40.3 |
| Before | 43.2 | 9.7 | 25.3 | 13.0 | 91.2 |
| After | 43.4 | 10.1 | 23.3 | 11.9 | 88.6 |

A `tar` of 10,000 files took 5.6 s alone, 8.2 while another mount kept listing its top, and 9.3 while that kept walking its tree. That is one run each, after the changes.

Other shapes, one run each, **before** the changes. The run after them met the trial's time limit. The links are of npm's 10,000 files.

| Seconds | `npm ci` | `cp -al` | `cp -as` | `find -L` | `rm -r` of all three | Writing 1 GiB | Reading it | 10,000 `>>` | 20,000 absolute `stat`s | 1,000 levels |
|---|---|---|---|---|---|---|---|---|---|---|
| ext4 | 5.6 | 0.21 | 0.45 | 0.09 | 2.1 | 0.65 | 0.09 | 0.12 | 0.08 | 0.31 |
| A job | 12.6 | 8.6 | 10.5 | 1.6 | 10.1 | 1.6 | 0.65 | 5.3 | 1.1 | 0.79 |

The worst gaps are links and appends, at about 40 times. A link takes six getattrs, and the withdrawal of the timeout that its `stat` has just earned. Giving files a timeout only at a later `stat` is untried.
An append by `>>` takes six requests, and took seven, at 75 µs each. Only its write is one on which the reader may begin to follow.

## The floor

As root, `tar` waits for 12 to 13 requests a file, and the release is one more: 3.5 getattrs, 3.1 setattrs, 2.1 to 2.7 writes, 1.1 lookups, a create, a getxattr and a flush. All of Linux is 1.1 million.
[A server that does nothing](../kernel/serving-in-parallel.md#what-waking-costs) takes about 18 µs for one on the caller's core of such a machine, and 38 from another. So the floor is about 20 s, or 5.6 times ext4's 3.5, **if nothing ever moved `tar`.** The goal of 5 takes fewer requests.

| Not built | Why |
|---|---|
| A timeout of one tick for a new file or a busy directory, which spares up to 3.5 getattrs | The reply to a setattr can't be discarded. A `stat` beside it shows [the times from before](../kernel/filing-is-not-atomic.md) the last write or create. To wait the tick out would cost `tar` 6 ms for each directory |
| Refusing `OPEN` | Releases are asynchronous on 6.18, so a reader waits once. Without `OPEN` it would wait once for a flush, unless no `close` were loud |
| FUSE over io_uring, which has a queue for each core, and would end both the migrations and the wake-ups between cores | It takes `fuse.enable_uring`, a setting of the whole machine, which is off in both 6.18 and 7.3. 6.1 and 6.12 lack it. It also gives up the one order of requests that `Reader::catch_up` rests on. It was not tried |
| Timeouts for the names above the claim | A rename whose source is cached is decided without the daemon |

`deputy unpack` and `deputy remove` make none of these requests.
