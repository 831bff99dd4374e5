# Letting the kernel cache without being stale

The kernel has since been given [no timeouts](../../bugs/kernel/stale-names.md). What this says of them is history.

**Problem.** With no caching, each component of each path costs a lookup and a getattr. With caching, the kernel answers by itself
after a right has gone. Expiring a name blocks on the directory's lock, and `INC_EPOCH`, which does not, detaches bind mounts.

The first design had two dozen defences, each against one race, and a list of gaps that were "never seen". They were real. With no fault at all,
callers at idle priority on a crowded core got stale lookups, and permission checks missed another mount's `chmod` even on free cores. Two wrong assumptions
were behind most of it: that a woken thread runs within a second, and that a discarded reply could be kept from happening.

## What the kernel does

Read in Linux 6.1 and in current sources, and tried on 6.1, 6.12 and 7.3.

- **A reply is filed when its caller next runs, and its timeouts start then.** A revalidation holds no lock, so its late reply revives a name that has been expired meanwhile.
- **The reply to a getattr or a lookup is discarded** if the inode was written, invalidated or described since the request was made, or while a truncate or an extending
  write is under way. `stat` still shows it. A permission check or a read goes on with the old values.
- **The reply to a setattr, a create or a link is never discarded,** and an invalidation misses an inode that a reply has yet to make.
- **Attributes are checked before any name or page is used,** also from a working directory or a descriptor, and invalidating them never blocks.

The last makes attributes a gate, and the rules in `kernel-cache/src/lib.rs` follow from it.

## Names: three options

| Option | |
|---|---|
| Expire them before the handover, after waiting up to 1.25 s for their recipients to run | What we had. A longer starvation leaves a stale name |
| Leave them alone at the handover. At the directory's next getattr, *unhash* those that have changed, so that a late reply lands on a dead dentry | Tried in a prototype over a tree in memory: no stale answer, and no need to watch threads |
| **Expire them before the handover. Note which replies were late, and once their right has gone, hold the directory's getattrs until those are dead** | Chosen |

Unhashing is the prettier idea, and it was the plan. Two things spoke against it.

- It must know which names have changed, since unhashing a good one detaches what is mounted on it and breaks `getcwd`. The prototype had the whole directory at hand. A mount
  would have to ask the shard about each name, which in a split directory recalls other writers, and waits if their work is not saved.
- It needs the directory's lock, and the held getattr may come from the very thread that has it: `unlink` and `create` check permissions under the lock. Nothing in the request says so.
  The prototype fails that getattr with `ESTALE`, which shows if a call is caught twice, and reads `/proc` to spare the calls that can't start over.

Waiting needs neither. A held getattr goes on when the names have been expired *or* have timed out, counted from when they were filed, so no call fails and nothing deadlocks.
The price is that we must know when a reply has been filed. Most threads say so with their next request. For the rest, `/proc` shows that they sleep, or have run for a millisecond.
So watching threads did not go, as we had hoped. But it is now the one tool for all lateness, and has no time limit. A hold happens only when a thread was starved for over 250 ms *and* the right went away.

A sleeping thread counts as having filed, unless it sleeps on a page or for memory. Counting every uninterruptible sleep, as before, would now be a deadlock: the parent of a `vfork` sleeps so, until
a child that we hold has run.

## Attributes and pages

[Discarded replies](discarded-attributes.md) have a file of their own. In short: attributes get a timeout only in a reply that an invalidation can undo, and after a change that
the kernel did not see, getattrs wait until the mount has seen for itself that the kernel is right.

The kernel does not file a reply atomically either, so [attributes must stand still](filing-is-not-atomic.md) while they have a timeout.

## A trade-off: a timeout in the reply to a create

`open` checks permissions right after a create, so without a timeout there each new file costs a getattr. With one, the kernel may make the inode seconds later, with attributes that no invalidation could reach.

| | Requests for tar | Simulator, strict model |
|---|---|---|
| A timeout, and the right is kept until the reply has been filed (2e6da67) | 90,600 | 28 of 2,500 seeds fail: a starved creator gets its healthy mount evicted, or a lapsed lease leaves its descriptor stale |
| **No timeout** (4eba1cf) | 101,275 | no stale answer |

We took the slower one. On real mounts a timeout there gave 33 stale answers in 15 s, with no fault, when the handover waited only for the usual time. No other request of `tar`'s can be spared to pay for it: the kernel sends the lookup before a create whatever we say, and the flush is what makes `close` loud.

## Numbers

Requests, for 10,006 files in 672 directories, on Linux 7.3. They are counts, and were not timed.

| | cac6971 | Now |
|---|---|---|
| `tar x` | 90,601 | 101,275 |
| `rm -r` | 25,396 | 25,396 |
| `du`, after the timeouts have run out; at once again | 12,702; 2,691 | 12,702; 2,691 |
| `du` on a new mount, whose first lookups give no timeout | 28,709 | 38,770 |
| `grep -r` | 52,787 | 52,787 |

Wrong answers in `end_to_end/stress`, on a busy 32-core machine. `DEPUTY_TEST_STRESS=10` runs it ten times as long.

| | cac6971 | Now |
|---|---|---|
| Lookups by starved threads | 12, in 8 changes | 0 |
| Permission checks after `chmod` of a file | 6, in 1,636 | 0 |
| The same beside a writer | 401, in 959 | 0 |
| After `chmod` of a directory | 28, in 4,457 | 0 |
| `fstat` by a starved creator, after another mount has resized the new file | 37, of 40 judged | 0 |

Under QEMU, on Debian's 6.1 and 6.12, the scenarios pass too, with a few hundred changes at most. 5.x kernels were not tried. The other scenarios there pass on both builds. They guard against what the new design could break: an error under a busy lock or after a move, a stale answer while the mount is paused, a deadlock with `lseek`, a link count that is too low.

## A waiting call holds its directory's lock

With the store away, a call that asks for unsaved work waits, and the kernel holds the directory's lock meanwhile. A `stat` of a saved name needs that lock unless the kernel has a dentry for it.
The stacks on a real mount, Linux 7.3, before the mount began to [look ahead](../../bugs/kernel/stat-waits-behind-another-call.md):

| Waits for the store | Beside it | A `stat` of a saved file |
|---|---|---|
| `rm` of an unsaved name, in the lookup of its own `lstat`, with the lock shared | | is answered |
| A bare `unlink` of it, in its lookup, with the lock exclusive | | waits |
| `stat` of it, in its lookup, with the lock shared | `rm` of a saved file | waits |
| `ls`, in `readdir`, with the lock shared | `rm` of a saved file | waits |

So the `rm` that is in the way has usually not reached the mount at all. It queues for the lock, and the kernel lets no reader pass it.

The idea was to answer `ESTALE`, so that the call lets go and starts over, and to hold its next getattr, which comes before the lock. On a toy file system that works for `unlink`, once: a second `ESTALE` reaches the program.
But the request that holds the lock is a lookup or a `readdir`. `getdents` never starts over, so `ls` fails. `bind` of a socket fails too, and its lookup looks like any other. And by the source,
an error in a revalidation unhashes a good dentry. So the kernel does not allow a cure that fails no call, and none was built. Sparing lookups only for the system calls that `/proc` names would mend two of the three rows.

**Could the `rm` simply not wait for the store?** In the last two rows it doesn't: it waits for the lock, and the mount never hears of it. What would have to stop waiting is a lookup or a listing of unsaved names. On paper:

| Option | The case against it |
|---|---|
| The holder says what it has not saved | Others would see work that an eviction can still take back |
| Wait in `opendir`, which takes no lock | It mends only the last row. And opening a directory for `openat` or `fsync` would wait for the store, where now it doesn't |
| Answer the lookup with a symlink to its own name, and wait in the revalidation that follows, which takes no lock | `lstat`, `unlink` and `O_NOFOLLOW` would see the symlink |

A `stat` is held up only if the kernel has no dentry for its name, so the miss is limited to names that the mount has not looked up before.

## What is left

[SEMANTICS.md](../../../docs/SEMANTICS.md#what-the-kernel-forbids) lists what the kernel forbids. For the work that follows:

- Timeouts are still a second at most. Waiting a name out does not scale to timeouts of minutes. Those need unhashing after all, or only directories whose lock is idle. And they would [save little](serving-in-parallel.md#requests).
- Each handover of an inode whose attributes are cached costs up to six requests of the mount's own.
