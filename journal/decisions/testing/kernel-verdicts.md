# What was admitted at af270e7, and what became of it

The documents admitted these wrong answers (2) and needless errors (3). Each is *gone* with [the kernel's timeouts](../../bugs/kernel/stale-names.md), *mended*, a *departure* from POSIX that breaks no promise, or *open*.
An open one names its test, which is expected to fail with `known issue:` and those words.

| | What | Verdict |
|---|---|---|
| 2.1 | A stale size after a late write | [Mended](../../bugs/kernel/size-raised-by-a-late-write.md) |
| 2.2 | A stale name | Gone |
| 2.3 | No test of a `chmod` through a directory's second node | Mended: `an_answer_from_before_a_change_through_another_node_is_not_what_a_round_settles_to` |
| 2.4, 2.5 | Stale caches on a mount that is stopped past its lease, or after a suspend | Gone: every call asks the mount |
| 2.6 | A caller outside the mount's PID namespace may see an old size or mode | Gone: such callers are [refused](../../bugs/kernel/callers-without-an-id.md) |
| 2.7 | `..` and `getcwd` after another mount's move | **Open:** "old parent", "old path". See [below](#what-the-kernels-source-allows) |
| 2.8 | A second node keeps old attributes | Gone |
| 2.9 | A stale `stat` after a removal's wrong victim, or `EFAULT` | Gone |
| 2.10 | Old bytes in mappings, `sendfile`, `splice` and `copy_file_range` | [Mended in part](../../bugs/kernel/copies-from-old-pages.md), and otherwise **open:** "the kernel stops at the old end" |
| 2.11 | Mappings keep old pages after a forfeit | **Open:** "a stopped mount keeps old pages". The kernel asks nobody before it uses a mapped page |
| 2.12 | The offset after an append; an append by `fcntl`'s flag | **Open:** "short offset", and "split append" [if the call is hidden](../../bugs/kernel/append-split-at-a-page.md). The kernel picks the offset and splits the write before it asks, and no reply can change either. Appends of over 128 KiB are promised nothing, and a read beside a write may stop at its end: departures |
| 2.13 | A plain `write` across a MiB is two changes | Departure: only appends are promised to be whole |
| 2.14 | Locks on directories hold within one mount | **Open:** "locks on directories". The kernel sends no request for them. Nor for [leases, locks on FIFOs or `FIONREAD`](../../bugs/rights/lock-from-the-old-end.md) |
| 2.15 | No ACLs without `--xattrs` | S7: see [the semantics](../../../docs/SEMANTICS.md#extended-attributes-and-acls) |
| 2.16 | A shared directory shows the present, and one link | Departure: the mtime still moves with each change, and 1 is what tools read as "unknown" |
| 2.17 | A killed call may take effect | Departure: its caller is told nothing, and no lock has moved meanwhile |
| 2.18 | A client that lies can harm others | **Open,** with no test. Its certificate lets it remove everything anyway |
| 3.1 | A needless `ESTALE` | [Mended](../../bugs/kernel/estale-after-a-move-back.md) |
| 3.2 | `ESTALE` with no second pass left, or from io_uring | [Mended](../../bugs/kernel/rename-spends-its-second-pass.md) for a rename that meets a removed directory. Otherwise **open:** "no second pass". Always giving a new node would end it, and make 2.7 the rule |
| 3.3 | `EINVAL` or `ENOTEMPTY` for a cycle that is gone | **Open:** "undone cycle". See below |
| 3.4 | `link` finds no links | [Mended](../../bugs/kernel/link-finds-no-links.md) |
| 3.5 | A directory whose removal was lost stays dead for those inside | **Open:** "dead directory". Nothing takes the kernel's mark off |
| 3.6 | `ESTALE` for a removed file that is open after an eviction, or was looked up 10 s before | [Mended](../../bugs/rights/open-file-ends-with-an-eviction.md) once the mount is back. **Open:** "a removed file does not wait for an evicted mount". A shard keeps no file for a session that has ended, or for a kernel's reference |
| 3.7 | `EIO` after a forfeit, for a descriptor that could map changed bytes | Departure: the promise about silent readers says so |
| 3.8 | `ENODEV` for shared mappings that conflict | Departure: promised in place of a wrong answer |
| 3.9 | A write-back that fails is a loss | Departure: promised, and loud |
| 3.10 | `syncfs` before Linux 6.18 kills a caller under a debugger, or fails needlessly | Departure: none confirms lost work |
| 3.11 | `umount` may find the mount busy | Departure. Handovers no longer cause it; settling a file does |
| 3.12 | What is mounted on a moved directory is detached | Departure |
| 3.13 | One job can fill the servers | Departure: there are no quotas, and `ENOSPC` is the promise |

## What the kernel's source allows

Read in Linux 6.1 and 6.12. The tests show the same on 7.3.

| Open | Can a daemon cure it? |
|---|---|
| Old pages on a stopped mount | No. A load from a page that is mapped does not enter the kernel. Only the daemon can have it dropped, and promise 3 lets no writer wait for a stopped one. A timer in the kernel would be needed, and FUSE has none for pages |
| Old pages on a running mount | Yes, and [mended](../../bugs/kernel/copies-from-old-pages.md#mappings-sendfile-and-splice), unless a page stays locked for longer than a recall may wait |
| Copies stop at the old end | No. `filemap_splice_read` compares the offset with the cached size before anything else, and the new size does not exist until the writer has its right. A size that is too large [was tried](../../bugs/kernel/copies-from-old-pages.md#mappings-sendfile-and-splice), and makes up bytes |
| An asynchronous read stops there | No, for a descriptor that must bypass the page cache. `fuse_direct_IO` returns 0 at the cached size, with no request. On 6.1 and 6.12 that takes `O_DIRECT` |
| The offset after an append | No. `generic_write_checks` sets it to the cached size, and `fuse_direct_io` and `fuse_perform_write` add the length that was written. A reply with a greater length gives `EIO` |
| An append is split | Only where it can read the rest from the caller, and [so mended](../../bugs/kernel/append-split-at-a-page.md). `F_SETFL` sends no request, so the descriptor stays with the page cache. There `fuse_fill_write_pages` ends a request at a page that it only partly fills and has not read, and takes the next bytes from the caller after the answer. That can take for ever, as in the test. To hold the right meanwhile breaks promise 3, and to answer without writing breaks it too if no more comes |
| `getcwd` after a move | No. It reads the dentries, and makes no request. No notification moves one, a stopped mount could send none, and the mover does not wait for mounts that only stand inside |
| `..` after a move | Only while neither parent is locked. `follow_dotdot` takes the dentry's parent, but a getattr comes first, and the mount could hold that: see [below](#an-attempt-at-the-new-parent) |
| A directory stays dead | Only at a higher price: see below. `vfs_rmdir` sets `S_DEAD` after the answer, nothing clears it, and lookups test it before any request. An `rmdir` that waits for its save avoids it, which is `--sync` |
| An undone cycle | `do_renameat2` refuses by its dentries, with no request but the two lookups. Failing those was tried: see below |
| No second pass | The move fails in `d_splice_alias`, after the answer. Only a new node for every caller with hidden calls would avoid it, and give those a wrong `..` for good in place of an error |

## An attempt at the new parent

Only a lookup of the new name moves a dentry. So a toy file system, under Linux 7.3, held the moved directory's next getattr and looked that name up from a thread of its own.

| Meanwhile | Its lookup | `..` |
|---|---|---|
| Nothing | Moves the dentry | Is right. The path in `/proc` was wrong until then |
| An `unlink` waits in the old parent | Gives `ESTALE`, since `__d_unalias` only tries for the lock | Is the old parent |
| An `unlink` waits in the new parent | Waits for that lock | Waits as long, or is the old parent |
| The held caller is a `rename` out of the directory, into the new parent | Waits for the caller's lock, for ever | |

A getattr does not say whether `..` follows, or which locks its caller has. So a hold without a limit hangs, and one with a limit is wrong whenever a parent is busy.
That much of a cure is possible, and was [built later](#a-third-attempt-built-into-the-mount). A directory does not know its name, so the mount would have to list the new parent, which recalls its writers, and each ancestor that the kernel lacks.

## A cure for dead directories that was not taken

The mount can answer `rmdir` with `ESTALE`, and give the second pass a decoy for the kernel to mark. With a small stand-alone FUSE server on Linux 7.3, a program inside could then look names up again once the removal was undone.
But `inotify` no longer reported `IN_DELETE_SELF`, which it does now. No request shows that a directory is some program's working directory, so every `rmdir` would pay that, for an error that follows only a loud loss.

## A cure for undone cycles that was taken back

At the lookup of a rename's target, the mount checked each name by which the kernel had one directory below the other. If one was out of date, it hid the target, or had the call start over and find a decoy as its source.
That mended the plain case. With the oracle's excuse removed, seeds that failed went from 9 of 1,500 to 2 of 2,500.

But both ways make the kernel drop a dentry, and with it all that is mounted below, before it has checked any permission. Whoever could move a directory of their own out of a tree, through another mount, could
then detach every mount in that tree. A needless error is the lesser harm. It ends when the moved directory is looked up by its new name.

The oracle excuses this error only for a parent that the call did not look up. Seed 123028903 at 2484948 fails on it for one that moved after the call had passed it.

## A second attempt at undone cycles

Could the mount make that lookup itself, during the rename's walk, when the caller has no lock yet? On a real mount under Linux 7.3, a second process stood in for it. This was not built into the mount.

| Before the rename | The rename | What is mounted below |
|---|---|---|
| Nothing | `EINVAL`, or `ENOTEMPTY` onto the old ancestor | Stays |
| The new name is looked up | Succeeds | Stays |
| The same, while an `unlink` waits in the old parent | `EINVAL` | Stays |
| Once more, after that has ended | `EINVAL`: the first lookup made a new node, and the old one is left behind for good | Stays |

So the kernel does allow a cure, and one that detaches nothing. A move that comes after the lookup does no harm, since the cycle was then real when the call began.
But any program's lookup at a bad moment [makes a new node](../kernel/moved-directories.md), so the mount would need a way to move a node that it has left behind, and to wait for the old parent's lock.
It would also have to find the new name, which a directory does not know, and to read the system call at every getattr of a directory. Callers whose calls it can't read would still get the error.

## A third attempt, built into the mount

A directory's attributes carried its parent. If a getattr found another than the kernel had, the mount listed that one for the new name, and looked it up from a thread of its own.
The getattr waited up to 250 ms for this. That lookup got a try at a move or an error, and never a new node.

| Case, on real mounts | Result |
|---|---|
| The program is in the moved directory, and the kernel has the new parent | `..` was right 20 times of 20, and so was the rename |
| The same, just after another thread had made that directory | `EINVAL`, seemingly since its reply was not yet known to be filed |
| The program is one step below the moved directory | `EINVAL`: the kernel asks about no ancestor |
| The kernel has never seen the new parent | `EINVAL` |
| 1,500 mount seeds | None failed |
| A third mount has unsaved work under other names in the new parent, and is paused for 5 s. The program calls `fstat` | **That work was lost** in 3 runs of 3. Without the cure it was saved in 3 of 3 |

So it was not kept. The listing recalls every writer of a directory that the program never asked about, and a needless error is the lesser harm.

Not tried: a query by which a shard names a child without a recall, with the mount answering its own lookup unchecked, since the kernel asks again before it uses a name.
That is a new protocol, and would mend only the first two rows. A made-up name would need no query, but `getcwd` would show it.
