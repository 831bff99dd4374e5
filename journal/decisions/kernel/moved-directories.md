# Directories that another mount has moved

**Problem.** The kernel keeps a directory's node in one place. When a lookup finds it in another, the kernel moves it, and that can
fail. It gives `ELOOP` if it still has the directory above the new parent. And it only *tries* for the mount's rename lock and the old
parent's lock; if either is taken it starts the system call over, and the second failure is `ESTALE`. A rename between directories that is
the first call to use the new name holds that lock itself, so it failed every time that the directory was in use.

| Option | |
|---|---|
| Hold the answer back until `/proc` shows nobody with those locks | What we had. About 3 wrong answers in a million calls of the checker, waits of up to 8 s, and no help with `ELOOP` |
| A new generation | Makes the old inode bad, so its descriptors give `EIO` |
| Always a new node | Can't fail. But a program inside a moved directory would never see its new `..` or `getcwd`, and the whole tree below would be in the kernel twice |
| **One try at a move for each system call, then new nodes** | Chosen |

## How it works

`kernel-cache/src/nodes.rs` notes where the kernel has each directory, own renames included. `moves.rs` chooses the node.

- A try is answered at once, with no timeout for the attributes. A thread that got through asks about that node next. One that asks
  anything else is taken to be starting over, and gets new nodes until it makes a request that is no part of a walk. So does one that we
  give `ESTALE` ourselves. There is no try if it could make a loop, or while one of the mount's renames holds the lock.
- New nodes are numbered from a shard that can't exist, so other requests need no table. `st_ino` does not change. fuser can't send a node
  that differs from the number, so that one reply is written by hand.
- Both nodes may cache, since the old one often lies unused for good. A change through one expires the other's attributes, which never
  blocks, and its getattrs wait until its names are purged or have run out. After that neither caches until one is forgotten.

## Numbers

`three_mounts_that_shuffle_directories_get_only_true_answers` has nine threads move five directories into each other. For a longer run, set
`DEPUTY_TEST_MOVES=4000`. The first row had no faults; the rest pause a mount and kill a server, with 8 to 24 clusters at once on 32 cores.

| Code | Steps | Wrong answers |
|---|---|---|
| Before | 8,703 | 86 `ESTALE`, 49 `ELOOP` |
| First version | 850,000 | 3 `ENOTEMPTY`; in 2 of 24 runs an open directory looked empty for good |
| Second | 880,000 | 4 `ESTALE` in one run; an empty-looking directory in 11 of 24 |
| Third, and as landed | 860,000 and 875,000 | None |

The test accepts `ENOENT` from a lookup or rename, and `EINVAL` from a rename, without asking whether they were deserved.

Making 30,000 files in 2,000 directories took a median of 58.6 µs each before and 56.5 µs after (15 alternating runs, test build, busy
machine; 52 to 72 µs in all). Five parts were switched off in turn, and a test failed for each; the last needed a new test first.

## Wrong guesses

- *A getattr proves that the move worked.* Not for `../../new/dir` from inside `dir`: the second walk passes through it too. If the node was
  in use, the same lookup by the same thread within 250 ms now counts as starting over.
- *A rename's two lookups find different directories.* With two nodes they can find the same one. The kernel then marks the target as removed,
  and finds nothing in it ever again. Such a rename is now refused: see below.
- *A rename moves what we last answered for its source.* Another thread's check of that name takes no lock, and can come between. If more than
  one node may be there, all are retired.
- *An old node can be used again when its directory comes back.* If a newer one lies below it, the kernel sees a cycle, and gives `ENOTEMPTY`. Such a node was not given out, until [that unmounted something](../../bugs/shards/unused-node-feigns-a-cycle.md).

## The wrong victim

[The model](../testing/kernel-model.md) showed that a race listed here as never seen is common. If another mount moves a directory away between the lookup and the request of an `rmdir`,
or of a rename onto it, the kernel marks it as removed all the same. Whoever is inside then finds nothing in it, for good. Now the client core is told which directory the kernel has in mind.

- If another has the name and that one is removed too, the call goes ahead.
- Otherwise `rmdir` gives `ENOENT`, since the name was free for a moment. [Exchanges ended that](what-tools-expect.md#rename_exchange): it now starts over like a rename.
- A rename must succeed, so it starts over, and finds a *decoy* as its target: a node that nobody else is given, for the kernel to mark. Trying the same again would show `ESTALE` at the second race.
  A decoy also lets a directory be renamed to its own name through two nodes of its parent.
  It is given for the new name in any directory, since the path may lead elsewhere the second time. A lookup doesn't say which path it is part of, so on the second pass the decoy may be the *source*. All nodes under that name are then retired.

That needs the second pass, so a rename gets no try at a move. Nor do `mkdir` and the like, which never start over for their last name: on real mounts, 12 in 40,122 calls showed `ESTALE`.
Nothing in a lookup says what it is for, so the mount reads `/proc/TID/syscall`, only when it has found a directory in a new place.

A call that can't be read, as from io_uring or without `CAP_SYS_PTRACE`, gets no try either. It used to, and `mkdir` then showed `ESTALE`. The price is that such a mount never has `..` follow a move to another parent.

## Cycles that are no longer there

The kernel checks a rename for cycles before it asks us, by the parents that it last knew. But it looks both names up first, and the order of its requests shows that they are a rename's.
If it has the other parent below what it finds, the mount looks up each name in between. If one has changed, that directory gets a new node, with nothing below it (`cycles.rs`).
A true cycle costs those lookups, and leaves the dentry alone. The simulator's oracle used to excuse any cycle through a name that the call had not looked up. Now each step must have been true during the call.

The kernel drops the dentry of a directory that gets a new node, and detaches what is mounted below. So where there are such mounts, a needless error had become a silent unmount.
There the rename is now [refused with `ESTALE`](#refusing-rather-than-detaching), as in 73338cdf. Its way of [leading the kernel first](#following-before-the-locks) is left out, so a program inside the renamed directory keeps the old `..`.
To refuse every such rename would end that too, with less code. But programs that shuffle directories through descriptors would meet the error with nothing mounted anywhere, and both checkers would have to excuse it.

## A cycle that the notes miss

Seed 51 fails at df307576, on a rename's `Within` sighting. The next commits shifted the seed, but mended nothing. The oracle is right: the kernel gave `EINVAL` for moving a directory into itself, though that directory was empty.
The target was not, so the right answer there was `ENOTEMPTY`. With a free name, the rename should succeed. This is a gap in the cure of 90850aee, whose stricter oracle shows it.

Two nodes of one directory were noted under one name. A lookup had displaced one, which was still a thread's working directory. Then the mount itself moved that name to another parent.
The kernel moved only the dentry that it had found. `Nodes::renamed` can't tell which that is, so it retired both nodes, but also noted both at the new place alone.
When the thread renamed the old parent into its working directory, the kernel still had the one below the other. `steps_between` went by the notes and found no cycle, so no step was looked up. Printing the notes during the replay confirmed this.

The cure: after an uncertain rename, a node keeps its old place among those where the kernel may have it. `steps_between` then finds the stale step, and the cycle is broken like any other, with the same cost to mounts below.
The simulator's `a_directory_can_be_renamed_into_a_former_child_whose_successor_this_mount_has_moved_out` stages it, and fails as that seed did without the cure.
Taking a retired node to be anywhere, as `may_be_within` does, is simpler, but would give new nodes to unrelated directories, and so detach more mounts. By reading, the same gap can give a false `ENOTEMPTY`.

## What is left

- A program that holds a node which was left behind keeps the old `..`. A new node is sometimes given needlessly, because a cached name that
  has changed makes the kernel ask twice as well.

These follow from the kernel's source, and have not been seen:

- A second walk that leads through the directory itself is not recognised if it takes over 250 ms, or the first took over 1.25 s.
- A second node that is made just as this mount ends a change to the directory could keep the attributes from before it, for a second.

## A listing that ended a second pass

To lead the kernel after a directory, the mount lists its new parent. A listing counted as the end of its thread's walk, so a call that was starting over lost its decoy, and gave a second `ESTALE`.
The simulator found that in 2 seeds of 675, once its `rmdir` kept its second pass as a real one does. Such calls now count as part of the walk.

## What 73338cdf did

That unreleased commit met the same problem apart, and wrote what follows. Where its cure differs from the one above, [the merge](../operating/merging-the-unreleased-work.md) left it out.

To keep them, the kernel would have to follow the other mount's move between the rename's two passes, when it holds no lock.

### Following before the locks

| Option | |
|---|---|
| `ESTALE` at the target's lookup, and follow between the passes | Drops the target's dentry if it has one, and spends the pass that a decoy needs. Not built |
| Move the stale dentry to any place outside, by a name that only the daemon finds | Needs no search, and would do for removed directories too. But `..` would lead to a directory that never was its parent. Not built |
| **Follow while the rename still walks its paths** | Chosen |

The mount notes where each thread's walks began and ended (`walks.rs`). If the kernel has one's start at least two steps below another's end, and the caller is in a rename or can't be read, it checks those steps.
For one that has changed it finds the present path, and looks each name up from a thread of its own. The kernel then moves the dentry as for any program.

That is one ordinary try at a move. It fails for a directory that is removed, for a node that has been left behind, and while another rename has the lock. The new node is still the answer there.

### Refusing rather than detaching

Under its locks the kernel can move no dentry to another parent (`__d_unalias` only tries for the rename lock, which the caller has). So at that point there are three outcomes: a new node, the kernel's `EINVAL`, or an error from a lookup.

| Option | |
|---|---|
| Never a new node; always `ESTALE` | Programs that shuffle directories through descriptors would meet it, with nothing mounted anywhere |
| **A new node only if nothing is mounted there** | Chosen |

The mount reads `mountinfo` once for each namespace that a process is in, which takes no `CAP_SYS_PTRACE`, and only when it has found a false cycle. It goes by the directory's last name, and so errs towards refusing.
An error for the source would drop its dentry too, so `ESTALE` goes to the lookup of the new name. The second pass is led again, which mends the case of a busy rename lock. A target that is a mount point or has entries is left to the kernel's `ENOTEMPTY`.

That missed a namespace that only a thread, a descriptor or a bind mount keeps, and what lies outside a `chroot`. The mount now looks for those too, and enters each from a thread of its own to read its table (`all_mounts.rs`).
`listmount` would need no entering, but takes another namespace only from Linux 6.11 on. The price is a `readlink` for each descriptor on the machine, at each false cycle.

Left are a mount that is made in that very moment, of which the kernel tells no file system, and namespaces that can't be reached: one that is kept from outside the PID namespace, by a descriptor in a socket,
or by a bind mount that is covered or lies on a Deputy mount, and any without a process if the mount lacks `CAP_SYS_PTRACE`. A detached tree from `open_tree` has no table at all.

The first idea was to note such a node in both places. But with no timeouts there is no doubt: a rename looks its source up itself, so it moves the node that *its thread* was last given. The others stay where they were.
That mended a bug which nobody had met. Both nodes used to be retired, so the next lookup of the new name gave a third, and detached what was mounted below (`a_rename_of_a_directory_that_has_displaced_an_open_one…`).
