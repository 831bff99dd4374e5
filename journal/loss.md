# A loss stays until it is dealt with

**Problem.** At c8da5ff a loss was reported once to the next caller, and once to each process session that had lost something. Two jobs
started from one shell are one process session. With a/f and b/f lost, `sync -f a` failed and `sync -f b` succeeded. And the first sync
by anyone reopened a damaged directory, so a job that had lost p/part1 wrote and fsynced p/DONE. Both are now tests in
`end_to_end/loss.rs`, and both fail against that commit's program.

**Choice.** No finer guess at "job" (process group, cgroup, user) is right for everybody, so the mount makes none, and the
code that tracked process sessions is gone, with a `getsid` for each change. The loss stays for all callers. docs/SEMANTICS.md has the rules.
The alternatives below were weighed on paper unless a run is mentioned.

## What counts as damaged

- *Everything,* until accepted, is simplest, but then one job's loss stops a database in another directory from committing.
- *Only the directory that lost entries* passes a job that lost p/sub/x and writes p/DONE. So the directories above take no new files
  either. They do take `mkdir`, since the parent of all jobs is above every loss. A marker that is a directory, or lies in a sibling
  (p/status/DONE), is not caught; `syncfs` is the call that speaks for a whole job.
- Jobs also publish by renaming, so what is damaged, or above damage, can get no new name.
- The first version failed `fsync` on every directory directly in one that is above damage. A test showed that this is every other job's top.

**Shared directories** go on refusing only the lost names. "The mount holds it only in part" was the obvious test, and is wrong: a mount that
changes nothing, as with an `rm -f` of an absent name, is enough to split a job's own directory. So a directory counts as shared only once the mount has seen its ctime moved by
somebody else while holding names in it. With no such evidence it counts as private, which refuses more.

**Finding the directories above** must work when the rights on them are gone and no shard answers. Asking afterwards would make innocent calls
wait for unrelated shards. The client remembers where it last saw each directory: those that are cached, their ancestors, and at least 16,384
others. If the chain breaks, every directory counts as above the damage. That happened in 18 of the 1,272 seeds that had a loss.

Past 2^20 marks they are dropped and everything counts as damaged, until accepted.

## Markers that are not new names

A review found that the first version had dropped a rule of c8da5ff, which refused every change of names in a directory until a sync had
reported its loss. With p/part1 lost and no error seen by anyone, `rm p/LOCK` worked, as did a new file in a shared directory. So did
`echo done >p/state`. The oracle had been loosened to match. With `check_no_hole` back, and a rule for files, 112 of 5,000 seeds failed.

- **Changing a file** is refused wherever `fsync` on it fails, for as long.
- **Removals, and other names in a shared directory,** can't be refused for that long: a loss may end by removal, and `rm p/LOCK` is how
  `rm -r p` begins. They wait for a failed `syncfs`, or `fsync` on that directory. Counting the refusal itself as the report would let a
  second try through, or let an innocent job's refusal open the way for the damaged one.

What is left is that another job's `syncfs` opens it too. Closing that means that nothing is removed before an operator accepts.

## The command's channel

An ioctl needs a descriptor, and with `default_permissions` the kernel opens none before it has fresh attributes, which wait for the servers.
A `system.*` extended attribute avoids that check, but a mount that answers `getxattr` at all is asked for `security.capability` before writes.
So each mount listens on a Unix socket named for its device number, which `statx` gives without asking the mount. The peer's uid decides who may
accept. The price: a container that has the mount but not the host's `/run/deputy-mounts` can't ask.

## A loss outlives its mount

The same review killed a mount that had an open loss, ran `deputy up`, and wrote p/DONE alone. Now each mount keeps a file in `/run`, named for
the cluster, the mount point and the subdirectory. It holds the open losses, and goes only when the mount leaves with everything saved.
A reboot clears `/run`, and ends the jobs too. The marks are not kept: there can be a million, and the next mount simply counts everything as damaged.

A file without a loss in it means a crash, and nobody knows whether work was unsaved. Counting that as a loss is the only answer that is safe for a job
which goes by paths. But then `deputy up` would bring back a mount that takes no change, where its job is to restart what is dead, and `deputy check`
would have to allow `EIO` after every kill. So whoever mounts is warned, and `--loss-after-crash` makes it a loss. The systemd unit, which restarts
a mount with nobody looking, sets that. A mount that is killed between learning of a loss and writing the file counts as one that crashed.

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

The simulator's oracle keeps each lost change open until it was shown and accepted, or reported and removed. Workers accept now and then, a
while after looking. Seeds 0 to 11,999 pass; in the last 10,000, 46 losses ended by removal. With one rule of the client broken at a time:

| Broken | Seeds of 1,500 that fail | |
|---|---|---|
| The first failed call clears the loss (`Bug::ReportLossOnce`) | | Caught by `a_loss_that_is_reported_only_once_is_caught` |
| A loss ends without removal | 163 | |
| Directories above are not marked | 2 | |
| Accepting takes later losses too | 0 | Caught by a scenario in `scenarios/loss.rs` |
| Any split directory counts as shared | 0 | Likewise |

Reading the code again found one hole: a file opened in one directory and moved to another was judged by the first once the eviction had emptied the
cache. It has a scenario, which failed before the fix.
