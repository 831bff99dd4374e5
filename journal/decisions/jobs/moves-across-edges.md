# A move loses no synced file, across any edge

## The problem

`rename` gives `EXDEV` at the edge of a job's directory or of a quota, so `mv` copies and then removes. The two halves are saved by different daemons, client cores or streams.
If the removal is saved and the copy is lost, no version is left. [Earlier](../../bugs/jobs/move-across-a-claims-edge.md) [defences](../../bugs/jobs/gaps-of-public-mounts.md) each closed one way to that, and testers found five more.

## The rule

**A call that discards something precious is saved only after its writer's earlier work on the other side of each edge.**

| Term | Meaning |
|---|---|
| Discards | `unlink`, `rmdir`, a `rename` that replaces a name, a truncation that shortens a file, and a punched hole, whoever makes the call: a program, or a command on whole trees |
| Precious | Any inode whose creation may have reached its shard. While this client core has an unsaved discard of such an inode, every inode is precious, since it may hold the only version, as after `sed -i` or `gzip` |
| Writer | The caller's innermost job, or outside a job its session. `sudo` and `su` give their command a new session, which counts as their caller's. A caller whose writer can't be found out counts as all writers |
| Work | Every change that makes or modifies something. Stores through a mapping are the work of each writer that has the file open with `O_RDWR`, for as long as it is open |
| Edge | Between two client cores of one worker (the machine's mount, and each job's two connections; for a job, those of the machine's other mounts too), or between inodes whose innermost quotas differ |

The client core decides what is precious, in the same attempt that makes the change (`client/src/ops/edges.rs`). So nothing can be saved between the look and the change.

- **At a quota's edge** both sides are in one core. The discard is answered at once, and its batch is held behind the writer's last batch on the other side. Each stream keeps two batch numbers for each writer, which is enough to tell that exactly. If the writer has a file open with `O_RDWR` over there, its stores are written back first.
- **At a job's edge** the core refuses the attempt. The mount has the other sides save, and calls again. It sends each side one request at a time, which serves all who have asked before it.
- **The renaming of a directory above a job's** waits in the same way for its writer's work in that job.
- **If that work is lost, the discard gives `EIO` until its caller has heard of the loss.** Only `deputy job finish`, and a forced removal of the job's directory, tell anybody. They tell only the processes above it and what they start later. So a `mv` that was running stays refused. For the machine's mount, the loss lasts until it is accepted. The evidence goes when the writer has no process left.
- **A look that fails counts as unsaved work,** and a side that can't be asked as a lost one.
- `deputy remove --force` passes over only those jobs whose directories are in the tree that it removes.

## Why that is enough

Take a file that was synced, and any chain of copies, edits, moves and removals by one writer. Only a discard can take a version of it away.
The first discard is of something that has reached its shard, so it follows all copies across an edge. A copy on the same side is as safe as it would be with no edge: it is in the same batch or an earlier one, if it is in the same directory.
That copy is precious until the first discard is saved, and by then it is saved itself. So its own discard follows the next copy in turn.

A discard of an inode that its own batch has created takes nothing away that a shard will ever have. So it makes nothing else precious, and a run of temporary files ends the state.

## What it does not cover

Only a sync orders these.

- **A copy by one writer, and a removal by another.** A mapping or descriptor counts for the writer that has opened it, whoever inherits it. It is a known issue.
  Nothing that a mount sees tells such a pair from two strangers: directories and links are moved unread, and the two sessions may share only `init`. So the removal would have to wait for everybody's work, and one job's loss would refuse everybody's removals.
  To go by the user would do that to a farm whose jobs all have one. To go by the sessions of all ancestors would join all that one runner or one login server has started. `sudo` and `su` are the part that can be told.
  No rule can mend it and have nobody wait for a stranger. Take one session that reads a file and writes the same bytes into a job, and a second that then removes the file. That is a move if they are one script, and an eviction from a cache if they are not. Both send the same requests, so a mount must refuse both or neither. If it refuses both, whoever can read a file can keep its owner from removing it.
- **Two mounts of one machine, for a writer that is no job, and any program but [`mv`](../../bugs/jobs/mv-between-two-mounts.md).** That is a move between two file systems, which no other orders either. To order it would have a session wait for one cluster when it removes a file from another.
- **A move by one thread of a process whose other thread has finished the lost job.** Take a runner whose first thread copies an input into a job, whose second runs `deputy job finish`, and whose first then removes the input. If the second has told the first through their memory, that is the cleaning up which must work. If not, it is this loss. Both make the same system calls, so no mount can allow one and refuse the other.
- Overwriting bytes in place, which leaves a version.
- Before Linux 6.18, what a job writes to the machine's mounts, since those keep no links there.

## What a reader of the rule found

- `sudo` with `use_pty` starts a session, so `cp` and `sudo rm` were two writers.
- A hold seals the open batch. So whether a discard makes others precious is decided after the hold, and not before.
- A punched hole discards as much as a truncation.

## What it costs

- Each `rename` and truncation lists one directory in `/run`, as each removal did already. Each change notes its writer in a small table of its stream.
- With unsaved work across a job's edge, a replacement or truncation of a saved file costs a sync, and waits out an outage of the store. So do removals of temporary files, for as long as each batch also removes something from an earlier one.
- A writer with a file open with `O_RDWR` on one side asks that side at each such call on another.
- A busy mount syncs once when a writer has been idle for 4 to 8 s, so that its link can go.
- A truncation keeps its file's pages from being written back. So a save for another side leaves out a file whose truncation waits at an edge. Otherwise two could wait for each other.

## Tests

`edges` among the simulator's scenarios kills a job's two cores, and a mount with a quota, at ten moments after each of seven kinds of move, in both directions. Two planted bugs show that it would notice. `edges` among the end-to-end tests has the mounts' part.

## What lost

| Option | Verdict |
|---|---|
| Every removal saves the other side | A compiler with its `TMPDIR` across an edge would sync the build for each temporary file, and wait out each outage of the store |
| Only inodes that were made before the unsaved discard are precious | `install` and `git checkout` remove first, and then write the new version from memory |
| At a quota's edge, order only after an `EXDEV` | `cp` and `rm` never get one, and the kernel gives its own between two bind mounts |
| At a quota's edge, follow all unsaved work | A removal would be held behind a stranger's upload |
| Refuse a writer with lost work for as long as it lives | A runner could never clean up after a job that it has finished |
| Refuse it until anybody has heard the job's verdict | `deputy run` hears that within milliseconds, while a sidecar's `mv` goes on to its next file |
