# A model of the kernel's caches

**Problem.** The mount's races with the kernel are microseconds wide. Tests on real mounts reach few of them, so nothing would have
noticed if a defence stopped working, and longer timeouts would make each stale answer last longer.

**Choice.** The decisions are in `kernel-cache`, which does no I/O. One seed in four of the simulator runs it over the real client core and
under a model of Linux's FUSE client (`testing/sim/src/mount`), with the usual faults. Programs make system calls by path, and the oracle
judges every name, permission, `stat` and read that a call relied on, cached or not. `deputy-sim --mounts` runs only those seeds.

## What the model takes from Linux

- A reply enters the cache only when its caller next runs, up to 90 ms later, and its timeout starts then. Revalidation holds no lock.
- A getattr's reply is discarded if the inode's attribute version has moved, and its size is ignored during a truncate or an extending write.
- Invalidating a dentry waits for the directory's lock, which a program holds while it waits for the mount.
- A rename moves a dentry with its timeout. Moving a directory at lookup only tries its locks, and a call starts over once after `ESTALE`.
- `open` drops pages at its own pace. Dentries and inodes are reclaimed, and forgotten, at any time.
- The kernel goes on answering from its caches while the daemon is paused, and the daemon may be paused just before a reply.

**Left out:** `readdir`, `mmap`, hard and symbolic links, `lseek`, callers that are killed, and files of more than one page, so also readahead.
The daemon is `deputy-serve`, the code that a real mount runs, with the simulator as its host.
The model comes from reading the kernel's source. Only one of its findings was also reproduced on a real mount.

## Has it teeth?

Each `Defence` was left out in turn (`DEPUTY_PLANTED_BUG='Without(AwaitRecipients)'`), for 1,000 seeds that pass with it.

| Without | Seeds that fail | Without | Seeds that fail |
|---|---|---|---|
| `InvalidateInodes` | 687 | `DropPagesAtOpen` | 6 |
| `InvalidateNames` | 311 | `NoTimeoutOverStalePages` | 6 |
| `OneMovePerSystemCall` | 215 | `RetractLateReplies` | 6 |
| `SpareUntrustedAttributes` | 39 | `ShortenTimeouts` | 4 |
| `AwaitRecipients` | 22 | `HoldGetattrOverStaleNames` | 4 |
| `NoTimeoutAfterPurge` | 19 | `InvalidateAliases` | 3 |
| `RefreshBeforeGetattr` | 17 | `NoMoveIntoItself` | 3 |
| `ListRenamedNames` | 14 | `NoTimeoutAfterInvalidation` | 1 |
| `DistrustFailedWrites` | 10 | `DistrustUntilOpenReturns` | 1 |
| `AskAfterEviction` | 7 | `ListRenamesInProgress` | 1 |

A test in `seeds.rs` finds a seed for fifteen of these. It skips five that take too long (`NOT_TESTED`), and **four that are not caught**:

- `DistrustPagesAfterSetattr` needs about 4,000 seeds for one failure.
- `AlterMtime` is only a fallback, now that [pages are dropped before the reply](discarded-attributes.md).
- `NoMoveDuringRename` and `LookAgainAfterRename`: no seed has needed them. A change near either must be argued by hand.

## What it found

Each of these is fixed, and has a test in `kernel-cache/tests/races.rs`.

- A late reply was invalidated before its recipient had cached it, so it stayed.
- A directory's attributes could be discarded by an invalidation as a file's can, but only files were protected.
- While an invalidation waited for a directory's lock, the directory's attributes stayed in the cache. They now go first.
- The reply to a setattr hid the mtime of a write that a page refill had overtaken.
- An older reply, cached after a newer one, was taken for a truncation, which cut a read short.

It showed a directory's times from before the kernel's own change in 11 of 10,000 seeds, and has shown none since `dir_replies.rs`.

It also found that two readers on one mount could get a short read of a file that another mount appends to. On real mounts, 20 of
about 6,900 reads were short. Repeating the getattr until the kernel takes it cured that, but left a stale read after a truncation in 315 of
12,000 seeds. [Refreshing the kernel before the reply](discarded-attributes.md) leaves 9 in 10,000, so that is what the mount does.

## What it counts, and does not fail

These are races between two threads of one kernel, for which we know no cure in a daemon. The oracle excuses a stale answer only
if the model saw that very race in that call (`Gap`, in `oracle/sightings.rs`), or for the link count, if that kernel removed the file.
A change to the mount should not make these numbers grow.

| Gap | Seeds in 10,000 |
|---|---|
| A permission check used the old mode, because its getattr was discarded | 119 |
| A read after another mount's truncation was stale, because its getattr was discarded | 9 |
| A call failed with `ESTALE` or `ELOOP`, because two threads raced to follow a directory's move | 5 |
| The slow reply to a setattr put an older size back | 1 |
| A file kept its link count, since another mount put it under a name between the kernel's lookup and its unlink or rename | 1 |
| A late reply was used before the daemon could take it back | 0 (2 in another run) |

## Open

The numbers above are from before the client was split into parts and fencing was removed. Then, three of 10,000 seeds with mounts failed,
outside `kernel-cache`. In one, the client core lost track of a moved name's timeout: the rename was across shards, and one session was
evicted between its commit and its return. In two, a reader waited more than six seconds. Since then, two of 8,000 have failed:
in 28683 a lookup waits too long, and in 20379 a healthy client is evicted. Neither cause is known.
