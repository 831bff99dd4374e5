# A name that nobody can predict

**Problem.** Three mounts that call `mkstemp` in one directory took 2.3 ms a file, where the network takes 0.5. Each name was a query, and its grant
went through the log before it was answered. A compiler cache's miss, temporary file and rename took 2.4 round trips. One directory took 63,000 changes a second with random names.

**One round trip is the least.** Two mounts may choose the same name at the same moment, and `O_EXCL` must fail for one. So each must hear from the other, or from an arbiter, before it answers.

## Options

1. **Hash ranges, dealt out ahead.** Each writer holds a slice of the names. But the program chooses the name, and with n writers it falls in one's own slice once in n times.
2. **The shard makes the change itself.** Built and measured: see [below](#the-shard-makes-the-change-itself).
3. **Grant from memory, and log afterwards.** Chosen. The catch is a leader that dies with grants unlogged, or one that has been deposed and goes on granting.

## What makes it safe

The first design had a logged *ticket* for each session and directory. It turned out to be there already: **an early grant goes only to a session that writes another name in that directory.**
That logged right keeps out every right on the whole directory, and tells the next leader whom to ask. It ends as any right does, so there is no ticket to recall, expire or forget.

- A leader keeps the rights on names that it has decided on and not yet applied (`name_grants.rs`). A new one must be clear of those and of the applied state.
- Early grants come first in the next entry, ahead of any batch that could use them. They force no entry: one with other business takes them along.
- Their ids rise across leaders, and the log keeps a watermark for each session. So a client can restate them after every welcome, and a repeat changes nothing.
- After an election each writer is *unheard*. It has been heard once it acknowledges any recall from the present leader, since it restates before it says anything else.
  The roll is called only when somebody wants a free name, so a dead writer costs nothing until then.
- An early grant covers no name that exists. So paths through the directory, and files in it, wait for nobody after an election.
- The client ignores an early grant that crosses the release of its last name, which is the one case in which applying drops it.

**Wrong guess.** Restating in the `Hello` would save a message. But a client greets other servers while it still listens to the old leader, and a greeting can be delayed, so its list may be out of date when it is applied.

**A mistake that a test caught.** A prefix that overlapped the client's own unlogged names fell back to one name, so a client never got its prefix while the log was idle. Now it waits for one entry.

**What it costs.** After an election, a dead writer holds up every free name in its directories for one patience, and not only its own names. One that is paused for longer than that is evicted, where before it might have been left alone.
That now holds only for one that [falls silent around the election](failures-under-load.md).

A new name comes with its *stem*, all names that extend it, if those are free. That makes `x`, `x.tmp.123` and the rename between them one query. Names with a file stay with their maker while it is busy there, up to 1,024.
They still go back after 2 s of rest: a directory shows its true mtime only when no name is held for writing.

## Where the 2 ms went

From the mounts' traces, 0.5 ms away, with the servers' disks in memory (medians, a debug build on a busy machine):

| | |
|---|---|
| An early grant: the network, and four threads woken in turn | 0.74 ms |
| An answer through the log adds the trip to a follower, two writes and their threads | 1.4 ms or more |
| The kernel's requests for one temporary file | 13 calls of the client core |

So the rest is the kernel. A directory that others are changing can't have its attributes cached, and the kernel asks for them at each step of each path. On Linux 6.18, where a private temporary file takes 0.5 ms, that is about half of the 1.8 ms.

## The shard makes the change itself

Commit e2b13ada has it, and the next removes it. (8abcb677 has it too, with a slip from a merge that keeps it from compiling.) A client in a split directory sends its create or unlink, and holds no name. It leaves out two things that would have cost it more: the order behind unsaved batches, and a table of results
for requests that are repeated after an election. One run each, on 32 cores with Linux 6.18, 8 shards and three replicas:

| | The shard makes it | Early grants |
|---|---|---|
| `mkstemp`, write, close, `unlink` on 3 mounts, 0.5 ms away | 7.4 ms | **1.8 ms** |
| The same, 10 ms away | 53.6 ms | **12.2 ms** |
| 4,000 sessions, random names in one directory, changes a second | 64,000 | **128,000** |
| ... servers' processor time for a change | 125 µs | 61 µs |
| 3 mounts race for a new name with `O_EXCL`, median and p99 | 4.2 and 14.1 ms | 3.2 and 4.2 ms |
| 3 mounts fight over one lock file, p99 of a call | **10.9 ms** | 25.6 ms |

It loses because the kernel looks a name up before it creates or removes it, and each of those is a round trip too; because an unlink is a request of its own; and because each waits for the log.
It wins only on one name that all want all the time, where a right has to travel. That does not pay for a second way to change the tree ([why not](one-way-to-change-the-tree.md)).

To repeat it: `deputy up DIR --mounts 3 --shards 8 --rtt-us 500`, then `deputy bench sharing`, `deputy bench fights`, and `deputy bench shared --random --sessions 4000`.

## What is left

**One directory takes 128,000 changes a second with 4,000 sessions, and 181,000 with 512, where 300,000 are wanted** (one run of 4 s each, as above). With 512 the leader's thread is full, at about 6 µs a change, and its profile is flat:
36% decides on grants, 15% applies them, 30% applies batches and releases. A quarter of it all is searches of the split's B-tree, which we made cheaper with compact keys (`shard/src/bound.rs`). With 4,000 each message also wakes a thread for itself, and the servers' time for a change doubles.

Trimming would not be enough. We would keep a name that is made and removed within one batch out of the replicated state altogether: log early grants only when a batch or a rival needs them, and let the client's release cancel the rest in the leader's memory.
Beyond that, the decision needs only the names of one directory, and could move to the threads that read the connections.
