# Jobs of many steps, without root

**Problem.** In a trial as a farm's engineer would run it, compiling worked, but container, npm and Python jobs could not move. A process outside the job got `EBUSY` in its directory, every step paid for a new claim (8.8 s on 876,000 files), and all of it took root.

## How a step gets in

| Considered | Why not |
|---|---|
| A daemon of root's starts the command | It would have the daemon's cgroup, limits and sandbox, and not its caller's |
| A setuid helper | It adds a root hole to every machine, and `no_new_privs`, which runners set, turns it off |
| A user namespace for every user's step | `sudo` stops working, and other users' files show as `nobody`. Kept only where there can be no public mount |
| A user namespace that maps every id | Whoever enters it has every capability over every file |
| Passing a user a detached mount | Its `nodev` and `nosuid` are not locked in the user's own namespace. Only a copy of a namespace, or propagation, locks them |
| **The claim's mount on the machine's** | Chosen. It serves sidecars and containers too |

The price is that a user's step sees the machine's mount outside its directory. The two are then separate processes, so the rule that a removal first saves the other side does not hold for it.
Asking across processes before each removal would have `rm -rf` wait for strangers' work on the machine's mount.

## What a step leaves running

Ending it with the step was simplest, but a CI job starts a database in one step and uses it in the next. Orphans must stay below a supervisor, since mounts tell a job's processes by their ancestors, and a seccomp listener must live.
A subreaper can't hand its children on, so `deputy job exec` forks first, and the child stays behind if it has to.

## A container that outlives the job

Aborting the connection is not enough. The kernel answers `stat`, lookups, listings and reads from its cache without looking at the connection, and a claim's timeouts are endless.
So the daemon first invalidates each inode that the kernel has. That covers names too, since the kernel checks a directory's attributes before each lookup in it.

## Wrong guesses

- The daemon killed every process that had one of its mounts when its keeper died. With a public mount that is the whole machine. It now goes by the other mount, and by `DEPUTY_JOB` for a process that has only the claim's.
- A new job copied all mounts below the machine's, and so would have kept other jobs' public mounts for good. A mount's tag now says what it is for.
- The keeper knew the machine's mount by its device number, which a restarted one often gets again. A user's next step then failed in a third of the tries.
- A killed daemon invalidates nothing, so its directory went on showing old names on the worker. The machine's mount now remounts that file system, which drops every name that is not in use.

## The time to start a job

With the first of these changes an empty job took 0.20 s with the development build on a busy machine, and 0.10 to 0.13 s after the second and third of these, at a higher priority. None was timed by itself, nor on an idle machine.

| Cost | Change |
|---|---|
| Two trials of `syncfs`, each with a loop device and a mount | The proof of the machine's mount counts, if a loop device is on offer |
| mimalloc wrote the zeros of two FUSE buffers of 16 MiB: a third of the processor time, and 8,000 of 11,000 page faults | Huge blocks of zeros get their pages dropped instead |
| The trial of `SCHED_IDLE` ran on a thread that a busy machine then starved, for 20 to 30 ms twice | It is tried on a thread that sleeps |
| Each connection opened its first session only at its first request | That begins while its mount is set up |

What is left is about 60 ms of processor time in two starts of the program, some forty threads and two shells, and a chain of round trips to make, claim and find the directory.

## What an attack on the first version found

| Finding | Mended by |
|---|---|
| A user replaced a finished job's directory by a link to a job of root's, and root's next step ran there as root | Root must name a job as it was started, or through root's links alone |
| A user cancelled root's `--keep` on the user's own directory | An expiry records who has set it |
| 30 half-sent messages made a keeper grow to 850 MB | A user's message has a few KB, and one deadline |
| A user's finishers that never read held root's up | The verdict is cut to fit a socket's buffer, and sent without waiting |
| Groups and mounts were read by a process id that could have been used again | `SO_PEERGROUPS`, and a descriptor of the namespace |
| Root resolved the user's path again | It asks only the mount that has started the keeper |

## An overlay's upper layer

The kernel allows FUSE there if it has `RENAME_WHITEOUT` and extended attributes. The whiteout is checked before the rename and made in the same step, so no failure comes between them.
That alone was not enough: an overlay acts with its mounter's capabilities, which `/proc` does not show, and its work directory has mode 0. The mount now looks for the overlay in the caller's stack.

## Replacing a cache

| Considered | Why not |
|---|---|
| Remove the old version at once, and have clones start over | With publications more frequent than a clone is long, none would ever finish |
| Clones take a shared lock | A lock can be lost, which would fail the job, and a directory has none across mounts |
| Keep each old version for minutes | A thousand publications a minute of 100,000 files would keep a billion inodes |
| **Keep it for 30 s, and check afterwards** | Chosen |
