# What is fought over

**Problem.** The kernel turns one system call into several requests: the attributes of each directory on the path, a lookup, the file's attributes, and then the call. Beside a busy writer each was a recall of its own, at
two round trips. One mount replacing a file and another reading it cost 14 round trips a step. Some races for a name took a second.

We found each cause by reading the mounts' messages in order (`DEPUTY_LOG=deputy_driver=trace`), at a round trip of 10 ms. The transcripts show only some of them, since they have no kernel.

| What the trace showed | Cure |
|---|---|
| A flush for each check of the directory's permissions | A writer that goes on changing it during a flush, or between two, *shares* the directory. A reader then keeps an anchor, and answers those checks by itself. |
| A reader lost its last name, and with it the directory | A right on a name in a contended directory comes with an anchor. |
| Flushes for a lookup, for the same lookup again, and for the file's attributes; then a downgrade to open it | A client that opened what it last found in a directory says so, and gets a right at once. The writer gives up the file with the name. |
| The directory went whole to the reader, whole to the writer, and back | A handover marks it, and the writer gets only names. So does any recall of a name for writing. |
| A flush to learn that a name is free, then a revoke to create it | A lookup that expects to create revokes at once, if only writers are in the way, and none by a prefix. |
| A rename asked for a name, then the other, then the file that it replaces | The first attempt sends them all (`ops/foresight.rs`). |
| A recall waited 380 ms for a purge, which a rename on the same mount blocked while it waited for the rival | For half a second after a name in a split directory is taken for writing, the kernel caches no name there. |
| A listing left its client the right to read, which each writer then had to revoke | It gets a glimpse, and the next listing waits five times as long as this one stopped the writers, 200 ms at most. |

The step of replacing and reading is now four round trips: one round of recalls each way.

**Why the reader gets a right, and not a glimpse.** A kernel that had another inode under the name looks it up twice, and nothing in the second request says that it belongs to the same system call. A glimpse may serve only one.

**Why the writer does not share at every flush.** A shared directory shows the present as its mtime to others. One `stat` after a burst of work should show the true one.

**Why sharing keeps the right to read the whole.** A narrowed directory loses it, and its own kernel would then ask for the attributes before every name.

**Not built: a writer's right ends with its change.** Then nothing is left to recall, but each of the writer's calls costs a round trip, and a second to wait for its own release. With the right left where it is, a turn costs two round trips however many calls it has.
[The shard making the change itself](early-grants.md#the-shard-makes-the-change-itself) is the limit of that idea, and was measured.

## Two purges that block each other

Two mounts have both cached names in a quiet directory, and both start to change it. Each call holds the kernel's lock on the directory while it waits for the other mount's purge, which needs that lock. Only a timeout ended that, after 860 ms.

The kernel checks a directory's attributes before it uses any name in it, and the mount already holds that check while a late name is stale. So once a purge has only names left, it lists them in the same way (*bars* them), and tells the client core.
If a change is waiting in that directory, the core gives the right up at once. That change has passed its checks, so it ends, lets the lock go, and the names are expired. The same race then took 5 ms, and 11 ms at p99
(`deputy bench fights --only exclusive_create_after_calm`, Linux 7.3, a debug build on a busy machine).

The core does not do so for every purge: a thread that took the lock just before would be held under it, and stall its own mount for as long.

## Figures

`deputy bench fights` with three mounts, 0.5 ms away; one run of 2 s each, on 32 cores with Linux 6.18.

| Race | Median | p99 |
|---|---|---|
| `O_EXCL` on a new name | 3.2 ms | 4.2 ms |
| `rmdir` against a create | 5.0 ms | 27 ms |
| Publishing a directory by a rename | 18 ms | 27 ms |
| A lock file | 0.4 ms | 26 ms |

A writer that two mounts list, look up names of, or both, kept 73 to 76% of its rate, and stalled for 4.5 ms at most. 64 writers with prefixes kept all of theirs under listings without a break (`deputy bench shared`). They fill the shard's queue, so a listing took a third of a second.

## What is left

- **A listing behind 50,000 unsent creates has not been timed through real mounts on a quiet machine.** Five rounds of a debug build on an overloaded one took 209 ms at the median, where 100 ms are wanted at p99. The command is
  `DEPUTY_HOLD_RECORDS=60000 deputy up DIR --mounts 2 --rtt-us 500`, then `deputy bench fights DIR/mnt0 DIR/mnt1 --cluster DIR/cluster.toml --only unsent_creates`.
- A mount's first create beside a busy writer of the whole directory still draws four or five recalls in turn. Nothing in a lookup says that a create will follow, until the mount has made one there.
- A purge can still wait out its names: if the directory has more than 1,024 cached, or if the call that holds its lock is a lookup or a listing. After a lookup the kernel checks permissions again under the lock, and would be held there.
- A `stat` of a file that a busy writer has just made is two flushes, one for the lookup and one for the attributes.
- A query waits for its client's own release to be saved. It could follow that release at once, and name it.
