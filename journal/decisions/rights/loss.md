# After a loss, a mount is read-only

**Problem.** A mount can't tell its jobs apart, nor which change means "done". Three rules in turn tried to let innocent work through, and each
let a damaged job pass. Every case below was seen on real processes, and is now a test in `end_to_end/loss.rs`.

| Rule | How a job that had lost p/part1 still passed |
|---|---|
| c8da5ff: a loss is reported once to each process session | Two jobs from one shell are one session. The first sync by anyone reopened the directory |
| Then: mark what was damaged, and the directories above | `rm p/LOCK`, `echo done >p/state`, any name in a shared directory |
| cac6971: also refuse those until a sync has failed | `mkdir p/DONE`; p/status/DONE; and all of the former, once another job's `syncfs` had failed |

The last had three grades of mark, a guess at which directories are shared, and a rule by which removing the damage ended the loss. It took 360 lines in the client, a record of each
directory's ancestors, a list of parents in every batch, 240 lines in the simulator's oracle and 35 lines of docs/SEMANTICS.md. Each hole could have been closed by one more case, but
`mkdir` was allowed *because* the parent of all jobs lies above every loss, and removals *because* a loss could end by removal. The holes were the features.

**Choice.** As ext4 does with `errors=remount-ro`: every change and every sync fails until someone accepts. It is one test, in `client/src/ops/dispatch.rs`.
The price is that one job's loss stops a database in another directory, which is why this was turned down the first time. A job that minds gets its own mount, with `--subdir`.

- **Nothing accepts by itself,** not even when no file is open: a job may sleep through the loss with none. For the same reason the recipe for `--on-loss` kills a cgroup,
  and does not ask `fuser`. Its first draft tested for `populated 1` in a loop, and so would have accepted at once, given a misspelt cgroup. The test runs the script as the guide prints it, and has that case.
- A call that is waiting when the loss is heard of fails too, and a transaction that has not committed is aborted.
- A sync that is bound to fail still waits and saves. That is how a mount with a loss saves the rest as it leaves.
- What is left of the ancestry is a bounded map of where directories were last seen, only to name lost paths. If it has forgotten, a path begins with an inode number.

## What is a loss

- **A lost lock.** The client used to remember only that an owner had locked a file, until it unlocked all of it. That was harmless when it failed one descriptor. Now it would make a
  mount read-only because a program had once locked and unlocked a range, so the client keeps the ranges (`handles/held_locks.rs`).
- A lock that is let go after its lease has lapsed may have been lost before. Otherwise `flock f step1; touch DONE` could pass on a mount that is cut off from the lock's shard alone.
  And a sync now waits for the lease of any shard where a lock is at stake; it used to succeed at once if nothing was unsaved. A *change* does not wait for that, since one shard's outage would then stop all work on a mount that holds a lock there.
- **A refused write-back** of a mapped page, whatever the reason. The kernel has its own record of it, and gives one `EIO` to the next `syncfs`. If nobody had called one, that hit an innocent
  job after the loss was accepted, so `deputy loss --accept` calls one first. The kernel also fails the next `fsync` of that very file once, as on any file system.
- A change across shards whose outcome can't be learnt. Its caller got `EIO` before too, but the mount said that nothing was lost.

## A crash

Each mount keeps a file in `/run`. At cac6971 that said only that the mount had not left cleanly, so a crash was either always a loss (`--loss-after-crash`) or never. Options, on paper:

| | |
|---|---|
| Every crash is a loss | An idle mount that is killed comes back read-only, for nothing |
| Ask the shards what the old session left | They never heard of the open batch |
| Write the file when the mount turns dirty or clean | Two system calls for each batch, under the client's lock |
| **A word in a mapped file** | One store when the state changes. The page outlives the process |

The driver compares the client's *stakes* after each input, under its lock, and so before any answer. So the word is set before the first unsaved change returns, and clear before a sync does: a mount killed right after `syncfs` has lost nothing.
For each call that costs a look at each shard's stream, up to the first that has unsaved work.

- The word covers an open loss as well. The description that follows it is written later, and used to be the only record.
- A mount can't see `mmap`, so any descriptor opened with `O_RDWR` counts. So does a lock: its job may go on by paths.
- SIGTERM is no better than a crash for those two, since write-backs are refused from then on.
- The file was named for the subdirectory too, so renaming that ended the loss. Now it is named for the mount point alone, in two ways of which one is enough: its resolved path, and its parent's inode with its name.
- Each mount has a file of its own. With one for each place, a mount stacked on another would remove the other's as it left.

**The bare mount point.** `deputy up` and `deputy mount` both removed the dead mount first, and a `sync -f` in between succeeded on the local disk. Now the new mount goes in beneath the dead one
(`MOVE_MOUNT_BENEATH`), which is then detached. Before Linux 6.5 it goes on top, and removes the dead one when it leaves. A review found the same hole in a restart by SIGTERM (141 of 75,514 syncs passed), so a mount
that leaves a loss behind no longer unmounts itself. An operator's `umount` still bares the directory, and so does SIGTERM with nothing at stake.

## The command's channel

An ioctl needs a descriptor, and with `default_permissions` the kernel opens none before it has fresh attributes, which wait for the servers.
A `system.*` extended attribute avoids that check, but a mount that answers `getxattr` at all is asked for `security.capability` before writes.
So each mount listens on a Unix socket named for its device number, which `statx` gives without asking the mount. The peer's uid decides who may
accept. The price: a container that has the mount but not the host's `/run/deputy-mounts` can't ask.

## Mounts of a subdirectory

The mount could translate the kernel's root node to another inode, in every place that maps nodes to inodes. Instead it makes the whole file system out
of sight as before, and attaches a bind mount of the directory. The kernel then confines `..`, and the code for caches and moved directories
is unchanged. Cloning a mount that is not attached takes Linux 6.15; it was run on 7.3 only.

## An hour's reconnect window

A session that anybody needs (a right, a lock, a transaction) still goes at the recall timeout. What the longer window costs:

- **Places for sessions.** A certificate may have 16,384 on a shard, and a farm may share one. Sessions left by greetings that timed out, and by
  mounts that crash and start again, could fill that in an hour. So a session that never asked for anything keeps the old 45 s, and so does
  every session while its certificate or the shard is past half its limit.
- **Space.** A dead mount's unsaved packs, and the removed files that it had open, are collected an hour later. Its rights stay in memory.
- **One wait.** A new leader promises a recall timeout to every session, dead ones too, and counts their silence anew.
- `deputy check` sets 45 s, so that its longest faults still outlast the window.

## What the judges catch

The simulator's oracle works out what is lost from what the shards applied, the locks held and the write-backs refused. A client must own up to that, may declare a loss only at a
moment when it has a cause, and may give `EIO` only to a change or sync that met a declared loss, or on a descriptor that was open at one. Before, any client that had ever been evicted, and had ever lost
anything or asked for a lock, could give `EIO` to any call for the rest of the run. Workers accept without stopping any job, so that calls of every kind meet a loss and an acceptance.

The checker's processes wait until their mount's jobs have ended, and then accept. Only accepting now lifts its rules: not an error, not a removal, and not the mount's death.

| Planted bug | Caught by |
|---|---|
| `ReportLossOnce`, `SwallowError`, `RemoveAfterLoss` | Both |
| `ForgetLostLocks`, `ForgetRefusedStores`, `LoseAtEveryEviction` | The simulator. The checker maps no file, and can't see from outside whether an eviction lost anything |

## A loss that jumped the queue

Seeds 14000692, 14004564 and 17003114 at 8356c68, three in 48,000, showed an `fsync` that succeeded after a loss. In each, one `Saved` woke two calls: the sync, which rightly succeeded, and then a write-back that had
begun after it, which was refused. But the client handed out the news of a loss ahead of all its other events, so its host saw the two in the wrong order. No sync had covered the lost stores.
The oracle could have learnt to look past that. Instead the news now takes its turn in the queue, which is also less code.
