# Hard links, small reads, and a program that leaves the reader's core

**Problem.** At fe4b623d the Linux job took 86.4 s in a claim and 40.7 s on ext4. Of the 46 s between them, `tar` has 37, `make -j32` 7.5 and `make tinyconfig` 2.9. `rm` is faster than on that disk. uv took 7 to 8 times the disk's time.
**The goals are still missed.** This follows [the earlier work](speed-of-plain-tools.md), and says what was gained and what is in the way.

Times are from 32 idle virtual cores with Linux 6.18, 0.5 ms from three servers. Commit 06bd75bf has the switches, the counters and `scripts/bench-trials`. Each trial is one run.
The host was noisy: the same `tar` took 6.6 s at the start and 4.6 s at the end. So the counts say more than the times.

## What was changed

| Change | Why | Gain by itself |
|---|---|---|
| The reply to a `link` withdraws the file's timeout | The kernel always files it, under the inode's lock, as it does a setattr's. A withdrawal by the daemon's own `stat` took another thread, and ended the following | `cp -al` of 9,879 files: 2.19 s against 4.78, and 468 withdrawals against 10,347 |
| A segment's first read from the disk cache loads only the records that it needs. Records have at most 32 KiB | Reading Linux's 6.4 MB of `Kconfig` files loaded 747 MB, and 9.5 MB of C files loaded 275 MB. The second miss in a segment loads all of it | `make tinyconfig`: 9.36 s against 9.64, which is within the noise. A cold disk was not timed |
| The reader follows its program at an `open`, a `link` and a getattr of the root too. The daemon's own errands don't count as another caller | `cp -al`, uv and absolute paths are mostly such requests | With the trial's other switches, 20,000 absolute `stat`s took 0.58 s against 0.72. Not timed apart |
| The follower yields while it watches, and doubts only if it has not been preempted | It used to spin while its program was waiting for that same core. After each false alarm it rested for 32 requests, which came to a third of all | The yield alone: 6.09 s against 6.61 for `tar`, within the noise. The rest was timed only with everything else |

[Together](../../measurements/jobs-at-the-release.md#other-work-in-a-job), in three turns with fe4b623d, hard links take 2.3 s against 5.8, and absolute paths 0.59 against 0.75. `tar` gained 15, 1 and 4%, and `rm` nothing that shows beside the noise.
The whole Linux job was not timed in turn. At 1df1cea9 its `make` took 24.3 s, against 22.7 at fe4b623d on another machine, whose host withheld a third as much time. So a loss there is not ruled out.

## What was tried for `tar`

It unpacks 9,879 files. A slow request is one that came 70 µs to 2 ms after the last, while the reader was following.

| In the order of the runs | Seconds | Moves of the reader | Slow requests |
|---|---|---|---|
| Before | 6.61 | 2,567 | 17,800 |
| `tar` is bound to one core | 3.39 | 22 | 1,900 |
| The follower never watches | 6.83 | 2,121 | 26,200 |
| The daemon is in the job's session | 5.55 | 2,469 | 15,100 |
| After another thread has run on the core, the follower sleeps before it replies; or yields | 5.29; 5.11 | 2,112; 2,391 | 14,000; 13,400 |
| The yield, more kinds of request, and 32 getattrs before a directory's timeout | 4.24 | 1,830 | 8,900 |
| Before, again | 4.61 | 2,101 | 11,900 |
| The follower goes to nice −20 once it is there, in the job's session | 3.91 | 463 | 7,200 |
| The same, but one reply later | 8.91 | 14,014 | 57,300 |
| The same in a session of its own; and with that session at nice −20 | 12.55; 13.26 | 21,874; 22,476 | 96,500; 100,600 |

**A wrong guess:** that other threads' visits to the shared core are what moves `tar`. The follower saw only about 400 of those, and waiting them out spared no moves.

**The follower at nice −20** rests on the scheduler's delayed dequeue. A program that has run more than its share stays in its core's queue while it sleeps, so no core is chosen for it when it wakes.
That spared four fifths of the moves. It was not kept, because it is two or three times slower than before as soon as anything differs, and because the daemon must stay out of the job's session.

**32 getattrs before a directory's timeout** spared 273 of `tar`'s 369 withdrawals. On paper the further getattrs cost as much, and every later walk pays them too. It was not kept.

## What is in the way

| Goal | Why it is missed |
|---|---|
| `tar` | 13.8 requests a file, each with two switches of address space. Those switches and the wake-ups are half of the reader's samples, and Deputy's own code under a quarter. Bound to one core, all of Linux would still take over 22 s |
| `make -j32` | 875,000 of its 1,050,000 requests follow the last within 20 µs, so the reader is busy for 6.6 s of 21.6. Each `open` lets its caller's core halt, and a request across cores takes 70 to 150 µs. A reader that spins for 2 ms gained nothing: 21.7 s against 21.6. Refusing `OPEN` would put a flush in its place, since `close` must stay loud |
| uv | It makes 130,000 requests for 10,900 links, since it uses only absolute paths: 34,000 getattrs of the mount's root, 37,000 in the claim, and 30,000 lookups |
| An empty job | The time is spread over two starts of the program, two connections, two shells and some forty threads. Page faults are the largest part, at a fifth |
| `deputy clone` | No function has more than 4% of the mount's samples, and page faults have 16%. One thread makes a lookup and a `CloneFile` for each file, and stands still during each miss |

FUSE over io_uring would keep each request on its caller's core. It is off on these kernels, and turning it on is a setting of the whole machine.
