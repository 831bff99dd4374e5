# Why `tar` is slow under `deputy run`

**Problem.** Unpacking Linux in [a claim](../decisions/jobs/claims.md#times) took 49 to 52 s. A plain mount of 46539c7 had taken 17 s with more requests, but at another time, and not on that machine.
**It is not mended.** This says where the time goes. [Later work](../decisions/jobs/speed-of-plain-tools.md) has mended a part.

**A wrong guess:** that the reader of a job's second connection does not follow its caller, or that requests hop between threads. About 85% of the replies preempt the reader, so it shares a core with `tar`.
And on the same machine a plain mount is slower still.

All figures are for `fs`, `include` and `net` of Linux (9,879 files), on 32 idle virtual cores with Linux 6.18, 0.5 ms from three servers on the same machine. `perf stat` counted the sleeps of `tar`, one for each request that it waits for, and its migrations.

| At e2ad3a51 | seconds | sleeps | migrations |
|---|---|---|---|
| `deputy run` | 6.1; 5.3; 5.4 | 145,000 | 2,400 to 3,000 |
| the same, with the servers' files in memory | 5.7 | 145,000 | 2,600 |
| the same, with `tar` bound to one core | 3.2 | 145,000 | 1 |
| A plain mount | 6.6 | 182,000 | 2,800 |
| the same, with `tar` bound to one core | 3.9 | 182,000 | 1 |

So three fifths of the time are requests, at 22 µs each even on one core. The other two fifths go when `tar` can't be moved. The local disk takes 0.5 s.

## Who moves `tar`

Of 965 migrations in two seconds (`perf record -a -g -e sched:sched_migrate_task`):

| | |
|---|---|
| As the reader's reply woke it | 825 |
| As another thread's reply woke it, nearly always one of the blocking pool | 116 |
| By the load balancer | 24 |

So [the suspicion of the load balancer](../decisions/kernel/serving-in-parallel.md#why-following-works-only-half-on-618) was wrong too. With the servers kept to other cores, 800 migrations are left of 2,800.
A guess: their threads wake on the shared core, since it counts as idle, and then it no longer does when `tar` is woken.

## What was tried

cd441841 lets the follower spin when no request is waiting, and look for its program as soon as one arrives meanwhile. In turn with its parent, in seconds:

| | Before | cd441841 |
|---|---|---|
| `deputy run` | 5.21; 5.44; 5.73 | 5.30; 4.93; 4.90 |
| A plain mount | 5.79; 6.03; 6.12 | 6.34; 5.64; 5.55 |
| `deputy run`, the servers on other cores | 4.52; 4.68; 4.56 | 4.56; 4.30; 4.72 |

**It was taken out again.** A farm is like the last row, where it gains nothing. And it costs a `poll` for each request, also on kernels that don't part the two.

| Rougher trials (commit 02c3c614), two runs each, beside 5.3 and 5.4 s | seconds |
|---|---|
| The daemon in the job's session, and so in its scheduling group | 5.5; 5.5 |
| Looking for the program sooner, with no spinning | 5.4; 5.4 |
| Both, and spinning | 4.9; 4.9 |
| All three, and a guard that waits 20 ms instead of 4 | 4.8; 4.9 |

Binding the caller is what works. But its children would inherit that, and `nproc` would say 1.

## The requests of one file

None was dropped.

| As root, on Linux 7.3 | What dropping it would take |
|---|---|
| Two getattrs before the create, and one after | A timeout on attributes that are about to change, which brings back [the stale mtime](../decisions/jobs/claims.md#the-stale-mtime) |
| A lookup, the create, and three setattrs | Another kernel, or `tar -m --no-same-owner --no-same-permissions` for the setattrs |
| Two getxattrs, before the first write and before the `chown` | `ENOSYS`, which turns ACLs off too |
| The writes | The writeback cache, with which a write returns before the client core has it |
| A flush and a release | A `close` that reports no loss; refusing `OPEN` |

`deputy unpack` makes none of them.

## The roofline

A lone writer now [goes past the page cache](../bugs/jobs/appends-in-a-claim.md), which spares a getxattr and the kernel's cuts. For the 1,887 files of `net`, `tar` then makes 14.4 requests a file: 3.5 getattrs, 3.1 setattrs, 2.7 writes, 1.1 lookups, and a create, a getxattr, a flush and a release.
The 9,879 files take 4.4 to 5.0 s, against 5.2 to 5.7 before, but those were not timed in turn.

With `tar` bound to one core they take 2.56 s for 137,000 requests, or 19 µs each. In a profile of that on a busy machine, a sixth of the reader's time is in Deputy's own code, and over two fifths in switching tasks. So no placement brings all of Linux below about 22 s, where the disk takes 4.
With the build at the disk's own speed, the job would still take 1.3 times the disk's time.

`make -j32` sends 1,034,000 requests to the claim, and 60,000 to the other connection. On `fuseblk` each `open` waits twice, since its release is synchronous too.

## More ways that did not help

Commits 8d018dc5 and bf7dc9ab have them, and `scripts/bench-trials`. Seconds, on 32 idle virtual cores with Linux 6.18:

| | `tar` of 9,879 files | `make -j32` | One small job; eight |
|---|---|---|---|
| As it is | 4.96; 4.87; 4.75 | 23.1; 22.3 | 9.2; 14.6 |
| A thread at idle priority keeps each core awake for 200 µs | 12.8; 12.9; 12.5 | 25.4 | |
| The same, with a reader that spins and does not follow | 5.38; 5.64; 5.20 | | |
| Cores always awake, with such a reader for `tar`, and one that spins for 3 ms for `make` | 8.68; 9.03; 8.87 | 31.0 | |
| Only a reader that spins for 3 ms | | 21.5 | |
| That, cores awake, and two workers | | 22.5 | |
| Only a reader that does not follow | | | 9.6; 12.8 |
| A real-time follower, which binds its caller to the core for each reply | 3.93; 4.02; 3.92 | | 7.5; 8.6 |

| On another such machine | `tar` |
|---|---|
| As it is | 4.54; 4.44 |
| A follower that has idle priority only while it replies | 10.0; 9.9 |
| One that looks at every second request, and never backs off | 4.47; 4.49 |

**Wrong guesses:** that halted cores were the cost, that the guard's back-off was, and that other threads would keep off a core that looks busy.

Binding gains a fifth, and was not kept. If the daemon is held up between its two calls, the program runs bound, and a child of its stays so for good. The longer spin gained 4 to 7% in one run, for a whole core.

Not built: serving the claim over plain `fuse` wherever `syncfs` reaches that, so that releases are asynchronous. That should halve a build's waits. But a `close` would return before the daemon knew of it, and another mount could get `ETXTBSY` for a program that is finished.
FUSE over io_uring has a queue on each core, but takes a setting of the whole machine's.
