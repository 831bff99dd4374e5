# Serving many programs, and asking less

**Problem.** One thread served every program, `make -j32` took 1.7 times as long as on ext4, and warm tools 4 to 7 times. On Linux 6.18 even one job took 2.9 times the floor.
`scripts/bench-worker` measures all of it, in turn with the local disk. **None of the goals is met yet**; this says what was gained, and what is in the way.

Times are from 32-core virtual machines with Linux 6.18, one run each. Their hosts differed by a factor of three, so compare only within a table.

## What waking costs

A FUSE server of fifty lines that does nothing, and programs that create and close files. Thousands a second:

| Serving threads | 1 program | 4 | 16 | 32 |
|---|---|---|---|---|
| One | 2.2 | 7.8 | 11 | 13 |
| One for each program | 2.2 | 7.5 | 8.6 | 15 |
| Four | | 7.1 | 36 | 38 |
| Eight, which spin (one, for one program) | 5.9 | 19 | 49 | 54 |
| One for each program, that another thread moves to its core every 2 ms | 5.6 | 12 | 24 | 45 |
| One that moves itself before it answers | 10.7 | | | |
| One, pinned with its program | 12.1 | | | |

Waking an idle core costs several requests. So more threads are *slower* unless they stay awake, which rules out simply giving fuser a thread for each core.

## The design

One *reader* takes every request, so a `RELEASE` is never overtaken by the lock request that follows it. It serves the request itself unless another is waiting, and then hands it to *workers*.
As few of those are awake as keep up. They and the reader spin for 100 µs before they sleep, but only while cores are idle: forced to spin at a load of 50 to 110, eight programs got a fifth of the rate.

Several readers were rejected on paper. They lose the order, and fuser's threads can't be parked without holding up `umount`.

| Creates a second, test profile | 1 program | 4 | 16 |
|---|---|---|---|
| The reader alone | 5,400 | 7,600 | 10,000 |
| With eight workers | 5,600 | 8,300 | 12,000 |

A profile showed why that is so little. The threads slept on the cache's and the core's locks, 400,000 times in 900,000 requests, and each sleep costs a wake-up. Those locks now spin for about as long as a sleep costs.
The gain from that has not been measured yet.
On an overloaded machine the workers gain nothing: 11,300 and 10,600 against 11,700 and 13,300, for twelve programs at a load of 70 to 110 on 7.3.

## Why following works only half on 6.18

The program and the reader do meet, and are parted about 350 times a second. Each time costs a dozen slow requests and a migration.
Two things point to the load balancer of a core that has just fallen idle, since the shared core always has two runnable threads and only the program can be moved:

- With a thread that wakes every 2 ms, the do-nothing server lost its program 110 times in 200 ticks. With none, 13 times.
- The mount's guard ticked like that, and half of the moves were to its core.

So the guard now sleeps on an alarm that the reader keeps putting back, and the reader notices by its own sleeps that it has lost the program. **A wrong guess:** that this would be enough.
The rate of moves hardly fell. The three servers of the test cluster tick on the same machine, which is the next suspect. [A trace](../../measurements/tar-under-run.md#who-moves-tar) has since cleared the load balancer: the program is moved as it is woken.
On a slow host, `tar x` of 10,000 files took 9.8 s, against 17.3 s with a third fewer requests before.

## Requests

For 10,006 files in 672 directories, on Linux 7.3.

| | Before | Now |
|---|---|---|
| `du`, two seconds after the last use | 12,708 | 2,831 |
| `du`, at once again | 2,696 | 2,698 |
| `grep -r`, two seconds after | 52,783 | 42,985 |
| `tar x` | 101,272 | 134,822 |
| `rm -r` | 25,406 | 38,773 |

The first three were measured with `READDIRPLUS`, **which has since been taken out, so its gain is gone**; so were this file's timings. The last two pay for [attributes that stand still](filing-is-not-atomic.md).

A listing answered the lookup of each file that the mount held (4386e43a). That gave stale names in seeds 50417847, 50726503 and 50727463. We take a sleeping thread to have filed its reply, but one that files a listing
sleeps behind any lookup of the same name, and goes on when that ends, long after the right has gone. Leaving out the names that are being looked up is not enough, since a lookup may begin after the reply.
Counting that sleep as filing would make a purge wait for a call that may be waiting for it. A listing would have to count as unfiled until its thread's next request.

Two more savings would give wrong answers, and were not built.

- **`FOPEN_NOFLUSH`** would save one of the three requests of each `open`. But the flush is all that tells a mount that a process has closed a descriptor, which must end its `fcntl` locks. The flag is chosen at `open`, before anybody knows of a lock.
- **Timeouts of minutes.** A file's attributes would outlast the lease of a paused mount for anybody with an `O_PATH` descriptor, as `nothing_outlasts_the_lease…` shows. Long timeouts for names alone save nothing, since one lookup renews both.

## What is left

- `make -j32` was measured once, before the locks spun: 25.3 s against 16.0 s on ext4, and the whole job 99 s against 42 s.
- Warm tools, on a busy 7.3: `du` takes 2 to 3 times ext4's time, `grep -r` 3 to 5, and `git status` 4 at once and 10 after two seconds. It stats without listing, so it needs a request for each file.
  The mount could list a directory by itself when its files are being statted. `FOPEN_CACHE_DIR` would save two of a directory's four requests.
- Large files were measured once, on the slow host, and not worked on: 2.6 GB/s from the page cache, 0.64 without, and 0.24 written. Read-ahead is still the kernel's 128 KiB, and each write's buffer is faulted in anew.

## The reader wakes nobody

**Problem.** Under three jobs, the reader spent a third of its samples in the unlock that ends a wake-up, and more there than all workers together. It handed a request over only if the next was waiting already, and the queue grew while it served.
It also went to sleep after each forget, `releasedir` and refusal.

**Choice.** It hands everything over once the caller has changed four times in 32 requests, and spins after every kind of request. Whether cores are idle is now read from `/proc/stat`, for those that the mount may use. These were measured only together.

Seconds, on 32 idle cores with Linux 6.18, 0.5 ms from three servers. A job unpacks, greps and removes `fs`, `net`, `kernel` and `mm` of Linux. The last column is 32 programs that each stat one path of four names 1,000 times.

| | One job | Eight | `git status`, five times | Stats |
|---|---|---|---|---|
| Local disk | 0.50 | 0.66 | 0.087 | 0.02 |
| Before | 4.9 | 15.9 | 1.96 | 1.22 |
| **8 workers, another woken at 3 waiting** | 4.4; 4.3; 4.2 | 11.6; 11.5; 11.7 | 1.57; 1.50; 1.48 | 1.19; 1.14; 1.18 |
| 8, woken at 1 | 4.6; 4.1; 4.4 | 11.6; 11.4; 11.2 | 1.48; 1.47; 1.52 | 1.30; 1.26; 1.26 |
| 14, woken at 1 | 4.4; 4.1; 4.2 | 13.7; 13.5; 14.6 | 1.67; 1.60; 1.64 | 1.42; 1.45; 1.39 |

The first two rows have one run each, since a mount that was killed at a time limit spoiled their others. That limit also cut off two more trials: four workers, and a thread at idle priority that keeps each core awake.

So eight jobs take 2.7 times as long as one, and the goal of twice **is missed**. A mount still tops out near 250,000 requests a second, and more workers lower that.
The suspects are the one reader, and the locks of the cache and the core, which each request takes about ten times. `make` was not timed.

| Not built | |
|---|---|
| Several readers that pass a token, and so keep the order | A thread that is parked in fuser's callback keeps `umount` from ending |
| A follower on each caller's core | At idle priority it can be preempted with a lock that all need |
| One there that only writes the reply | Spares the wake-up between cores, but not the reader's limit |

The other ways of serving that were built are in commit 30617f5e.
