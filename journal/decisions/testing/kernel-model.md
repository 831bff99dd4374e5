# A model of the kernel's caches

The kernel has since been given [no timeouts](../../bugs/kernel/stale-names.md). What this says of them is history, and the model no longer has them.

**Problem.** The mount's races with the kernel are microseconds wide. Tests on real mounts reach few of them, so nothing would have
noticed if a defence stopped working, and longer timeouts would make each stale answer last longer.

**Choice.** One seed in four of the simulator runs [the mount's own serving code](../kernel/serving-core.md) over the real client core and
under a model of Linux's FUSE client (`testing/sim/src/mount`), with the usual faults. Programs make system calls, and the oracle
judges every name, listing, permission, `stat`, size, read and error that a call relied on, cached or not. Any that was never true during the call
fails the seed. `deputy-sim --mounts` runs only those seeds.

The first model counted six kinds of stale answer as races that no daemon could win, and starved no thread for more than 90 ms. That was a wrong guess: they
were real, and [can be won](../kernel/kernel-caches.md). Under this model, the mount of that time failed 49 of 1,000 seeds on a stale name or permission alone.

## What the model takes from Linux

It was written from `fs/fuse`, `fs/namei.c` and `fs/dcache.c`, and its comments name the functions. One mount in four has Linux 6.1, and the rest Linux 7 (`linux.rs`).

- A reply enters the cache only when its caller next runs, up to 8 s later. Revalidation holds no lock.
- A reply to a getattr or a lookup is discarded if the inode's attribute version has moved, or its size is unstable. A permission check then goes by the old attributes.
  The reply to a setattr, a create or a link never is. An invalidation misses an inode that a reply has yet to make.
- Locks are fair, so a waiting change holds up later lookups. Permissions are checked again under a directory's lock, and `lseek` asks under the file's.
- A dentry stays hashed, and is revalidated at each use. One that is unhashed stays dead.
- Moving a directory at lookup only tries its locks. A call starts over once after `ESTALE`, and `mkdir` and `link` not at all if it is their last lookup that fails.
- After a removal the kernel lowers the link count of the inode that it looked up, and marks a directory as dead, whatever the daemon removed.
- Dentries and inodes are reclaimed at any time, and the daemon hears of that later. Callers are killed while they wait.
- Threads in the kernel go on while the daemon is paused. One thread of the daemon may stall for seconds, before it makes a reply or before it sends it.
- Descriptors bypass the page cache. A store dirties the page, a drop or an `msync` writes it back, and a new size cuts it at any later time, stores and all.

**Left out:** symbolic links, `..`, locks, `fallocate`, callers outside the PID namespace, and files of more than one page, so also readahead.

## A claimed tree

`a_jobs_kernel_keeps_nothing_stale` runs the same programs on a connection that has claimed the root, beside a reader and with no fault but starved and killed threads. There names have timeouts, attributes are marked valid before they are stored, and writes can use the page.
It leaves out cached listings, appends that are joined, a store to the very bytes of a write under way, and the job's other connection. [It found two bugs](../../bugs/jobs/appends-in-a-claim.md#what-the-simulator-found) in its first 300 seeds.

## What passes that is not true

Each is in [the semantics](../../../docs/SEMANTICS.md), with its reason. All are in `oracle/sightings.rs`.

| | Only if |
|---|---|
| A call sees the state from before a change | That change is by a system call on the same mount which has not returned, and nothing else has changed the same thing since |
| A read has its size and its bytes from two moments, or bytes or the end of a write | The moments are in the call; the write is on the same mount, and overlaps it |
| `rename` sees a cycle | It goes through a parent that the call did not look up |
| A directory is dead | This mount removed it, an eviction took that back, and the call did not enter that node by name |

## Has it teeth?

`a_mount_without_any_one_of_its_defences_is_caught` leaves each `Defence` out in turn, and finds a seed that fails without it and passes with it. [Two have a script instead.](../../bugs/testing/unsteady-tests.md#seeds-that-need-a-defence)
To count them: `DEPUTY_PLANTED_BUG='Without(SettlePages)' deputy-sim --mounts --count 100`. These counts were taken while the model was still growing.

| Seeds that fail | Without |
|---|---|
| Over 1 in 10 | `SettleEssentials`, `SettlePages` |
| 1 to 9 in 100 | `DistrustWrittenPages`, `OneMovePerSystemCall`, `SpareMovedVictims`, `HideTargets` |
| 1 to 6 in 1,000 | `AwaitOverwriters`, `DecoyTargets`, `NoMoveWhileNaming`, `UpdateOvertakenAnswers`, `DistrustFailedWrites`, `NoMoveIntoItself` |
| Fewer | `RecountLinks` |
| Too few for that test | `SettleAtOpen`, `NoMoveBeforeFiling`, `NoMoveDuringRename`, `LookAgainAfterRename`, `InvalidateAliases`. Each has a test in `kernel-cache/tests/races.rs`, which is run once more without it and must then fail |

## What it found

All of these were in the design that had just passed the stress test on real mounts, and are fixed.

| | Seeds |
|---|---|
| `rmdir` or `rename` made the kernel take [the wrong directory](../kernel/moved-directories.md#the-wrong-victim) for removed, for good | 13 of 600 ended in a wrong `ENOENT` |
| A mapping went by a size from before another mount's append, since `open` settled only pages | 3 of 600 |
| A file that was removed in the place of another kept its link count | 1 of 600 |
| A setattr's answer was overtaken inside the daemon, and put the old mode back | 1 of 1,000 |
| A rename had used its second pass on a move, and then showed `ESTALE` | 2 of 1,000 |
| A lookup gave attributes a timeout, and its reply made the inode after the invalidation had missed it | 1 of 4,000 |
| A starved thread moved a directory back, behind the daemon's back | 1 of 4,000 |
| After a rename between two decoys, the daemon noted the real node in the wrong place, and an `open` showed `ESTALE` | 1 of 3,500 |
| A rename that started over found its decoy as the source, since its target's path now led elsewhere. The daemon noted the real node as moved, and a later rename showed `ESTALE` | 1 of 2,800 |
| Another mount gave a file a second name as this one removed the first, and `link` then found no links | 2 of 6,000 |
| An `unlink` was killed after it had sent its commit, and the file kept its link count under its other name. We had assumed that nothing is cached against a call that has waited that long, but a getattr takes no lock | Seed 13001895, in a soak |
| A lookup brought a count of 2 before an `unlink` from 3 was filed, so the kernel had 1. We took it to have 2 and spared the next `unlink` its recount, and `link` found no links | Seed 26003607 |
| A lookup waited for a second right, and then passed its old glimpse off as the newest. A round settled the file's size to that, and a read stopped short | Seed 44708539 |
| A lookup found a directory under a new name in the same parent, and we noted it there at once. A rename that had found it under the old name moved it, and a `stat` showed `ESTALE` | Seed 44722751 |
| A lookup's answer was overtaken inside the daemon. It put an older mode back, and had the newer getattr discarded | Seed 47510135 |
| A rename moved a cached name that another mount had given to another file meanwhile, and a thread that was past the gate found the old file under the new name | Seeds 52008723, 49532723, 49626563 and 49727551 |
| A lookup found a directory under a new name in the same parent, and the kernel moved its dentry. A starved thread then filed a revalidation of the old name, which gave the new one a timeout, and we expired only the old. Barring was suspected, and had no part in it | Seed 49525591 |
| While a rename's answer waited, another mount moved the directory back, and a revalidation gave the old name a timeout. The kernel took that to the new name, whose right had gone | Seed 1843 |
| A lookup through one node of a directory was filed after an `unlink` through another. The kernel had dropped the inode, but counts only those with links, so it made a new one with the old count and a timeout | Seed 40102699 |
| A rename took a name's timeout to another shard, whose lease ended sooner, and the mount was then evicted there. Such a rename now has that lease renewed first | Seed 44618827 |

It also settled a trade-off. A create's reply can give attributes a timeout, which saves a getattr for each file, if the right is kept until that reply is filed (2e6da67).
But then a starved creator made a healthy mount miss its recall: 28 of 2,500 seeds ended in an eviction or an overlong wait. 4eba1cf took it back.

## What it missed

Real mounts found two errors that the model let through.

- `link` failed because a removal was counted twice. The oracle excused any count that the kernel had lowered by itself, which was wider than the reason for it.
- `mkdir` showed `ESTALE`. The model started every call over, and Linux does not.
