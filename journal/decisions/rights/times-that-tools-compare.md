# Times that `tar` and `make` compare

## A finished directory showed the present

**Problem.** `tar` failed with "file changed as we read it" on a directory that two mounts had filled and synced. A shared directory [shows the present](directory-times.md)
while anybody holds names there. Writers kept those for 2 to 20 idle seconds, and each mount believed it for a second more.

The kernel sends the same getattr for a `stat` and for a path that leads through. So whatever a `stat` costs, every walk costs too.

| Option | |
|---|---|
| Flush the writers at each getattr | A recall for each walk, and a wait for the store in an outage. Nor would it do: a writer with a slower clock keeps its names, and its next change leaves the maximum as it was. Not built |
| Tell a `stat` by the caller's system call | Needs `CAP_SYS_PTRACE` and the path. `realpath` stats every step. Not built |
| A sync only marks its writer as finished, and the next `stat` recalls | Costs nothing unless somebody looks. But a walk would then wait for a dead writer, and have it evicted. Not built |
| The shard tells watchers, and nobody waits for that | A program that hears of the sync by another route could still be ahead of the message. Not built |
| **A sync gives the names back, and waits until the watchers have heard** | Chosen |
| **An `fstat` after an `opendir` asks the writers** | Chosen too, for writers that never sync. A listing mostly follows, which asks them anyway |

The sync waits for a second at most, since a silent watcher's belief ends by then. A writer that is asked for the times keeps its names if it changes one within 20 ms, so `ls` does not stop a busy job.

**What the oracle found.** It now refuses the present for a directory whose writers have all synced.

- The first version ended a sync without looking for losses again, though it had waited.
- A directory counted as changing for as long as it counted as fought over, which the simulator sets to as much as 20 s. Those are now two marks.

**Cost.** Three runs of each build in turn, on a machine with a load of 80 on 32 cores, 0.5 ms from the servers. The old build is a release build, and the new one a test build.

| | 46539c7 | After |
|---|---|---|
| `deputy bench shared`, 64 sessions for 3 s: saved changes a second | 577,000; 828,000; 775,000 | 748,000; 697,000; 677,000 |
| Round trips for each 1,000 changes | 1.14; 1.15; 1.18 | 1.04; 1.13; 1.08 |
| Its median sync, in ms | 150; 103; 89 | 188; 199; 190 |
| A create and an `fsync` of a shared directory, in ms | 4.0; 2.8; 5.3 | 9.9; 9.5; 14.9 |

So a sync that follows work in a shared directory takes two round trips more, or three if it is the last, and the next create there has to ask for its name. An `fsync` of a file costs what it did.
Fifteen patterns of sharing between three mounts, 10 ms from the servers, took the same round trips as before: `publish` 14.1 and 15.0 ms, `job_directory` 101.9 and 101.5, `ping_pong` 82.2 and 85.0.

Several scenarios used `syncfs` to leave a client with names that are saved. They now `fsync` the top directory, which saves as much.

## A local file looked older

**Problem.** A mount stamps a change with the precise time. The kernel stamps a local file with its last tick, or from 6.13 with the latest precise stamp that any file has got.
A new file in memory, made just after a `write` to a mount, looked older in 2,976 to 2,995 tries of 3,000.

| Option | |
|---|---|
| Stamp with the coarse clock | From 6.13 a local file can have a later stamp than that, so the other order goes wrong, and `make` misses a change. Before, two changes in one tick would get one mtime, which a directory must not |
| Coarse for files, precise for directories | A file would look older than the directory that it followed, on one mount |
| **Have the kernel's clock pass the stamp** | Chosen. Then it was 0 of 3,000, three times |

From 6.13 the mount pushes that clock, by touching a file in memory and reading its times: four system calls for each change. Before, it can only wait. A `close` does, unless the mtime has been set, as `tar` and `cp -p` do.
That holds one thread to one written file for each tick, which is 250 a second on Debian. Other changes do not wait, so a directory can still be a tick ahead there.

## What the wait costs

Two clusters on Linux 6.18 with a tick of 4 ms, in turn, under a load of 90 on 32 cores. In one, `strace` failed the mount's test of the clock, so it waited as on an old kernel.

| Seconds for 1,000 small files | Pushed | Awaited |
|---|---|---|
| `cp -r` | 0.32; 0.55; 0.19 | 6.15; 6.08; 5.97 |
| `tar -x`, whose `close` does not wait | 0.43; 0.43; 0.24 | 1.19; 1.27; 3.31 |

What slowed `tar` was not traced. No stamps alone can replace the wait. A file must have exactly the tick, to be in order with local files on both sides of it.
A directory that changes twice in that tick must show two times, so one of them is out of order with that file.

| Option | |
|---|---|
| Every change waits for the tick | Built, and run on 7.3 with the push turned off. A local file looked older after 199 of 200 writes and 197 of 200 `mkdir`s, and with the wait after none. But one thread's writes fell from 9,400 a second to 246, and its `mkdir`s from 11,800 to 239. Delegation would gain nothing there, so it was taken out |
| Files get the tick, and directories run ahead of it | A file looks older than the directory that it was just made in, on one mount. That is no limit of the kernel's. Not built |
| All stamps run a tick behind | Nothing waits, but a target on the mount looks older than a local source that was written just before. Not built |
| Everything gets the tick, and only a directory whose times a real `stat` has seen in that tick runs ahead, and waits | The kernel's own rule from 6.13, and the one to try. A walk sends the same getattr, so each would need a look at its caller. Built later: see below |

## Everything gets the tick

Before 6.13 the client core is told the coarse clock too, and stamps with that (`client/src/runtime/ticks.rs`). No `close` waits any more.
A directory's change may repeat the stamp of the one before if both are in the open batch, which no other client can have seen, and no `stat` came between. Otherwise it is stamped a step ahead, and its call waits for the next tick.

| Telling a `stat` from a check of permissions | |
|---|---|
| By the thread's next request, which for a check is a lookup | Free. But it fails wherever the kernel may cache names. Not built |
| By the system call | `cp -r` stats each new name first, which only leads through the directory. Not built |
| **By `fuse_permission` in the caller's stack** | Chosen. It is read only while the directory has the present tick, and is unshown |

Files get no such step. `cp` and stdio call `fstat` between the create and the first write, so each file would wait again. **That is a loss:** two writes in one tick used to leave two mtimes there, and now leave one, as on that kernel's ext4.

In a claimed tree a `stat` may come from the kernel's cache. By reading that is safe: the next change first withdraws the timeout with a `stat` of the mount's own, which counts as one.

**Cost.** `cp -r` of 2,016 files in a job, at a load of 80, with `strace` failing the test of the clock: 4.5 s in one run and 7.3 s in another, against 1.8 s with the clock pushed. The wait at each `close` allowed no less than 8 s.
How much of that is the reading of stacks, and how much the waits that are left, is not traced.

## A killed writer

The names of a mount that is killed stay held until somebody needs them. A sync on its successor gives none back, so the directory shows the present until a listing, or an `fstat` after an `opendir`.
The checker took that sync to have finished the directory, long after the fault. It now asks that the mount which made a change has lived to sync it.
