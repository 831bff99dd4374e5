# A job claims its directory

A Linux job took 80 s on a mount and 29 s on ext4, though nothing waited for the network. `make` alone sent 10.9 million requests, nearly all lookups and getattrs, because no reply may have a timeout.
A prototype showed that short timeouts give stale answers when a daemon and a caller stall together. Only a tree that nobody else can change is safe to cache, and only if that never ends by time.

## Where the claim lives

| Option | Why not, or why |
|---|---|
| Each client walks up to the root before a change | Files have no parent, and every mount would pay. |
| A table of claims on each shard, kept in step by notes | A tree spans shards, and directories move. It needs a new protocol to begin and to force. |
| The id as a hidden attribute of every inode | No new record, but about 300 bytes an inode, where one has 156. |
| Sixteen spare bits in the inode | Trees outlive their jobs, so 65,535 ids run out. |
| **A stamp beside each inode, and the claim as an attribute of the top** | Rights on the top do all the coordination. Stamps take one entry for 64 numbers. |

Only the last was built. Clients enforce it, as they do permissions. An ended claim leaves its stamps, which cost a later writer one query. So the tree has no edge afterwards, and the next claim must stamp it all again.
The first walk asked for one inode at a time, and took 13.6 s for 7,900 files. Asking for a level at once adds 0.08 s to the start (one run each, on a busy machine).

## One connection or two

One connection would need a branch for each inode in all the rules of `kernel-cache`, and its flags are the same for all: the kernel could not keep the locks, so every `close` would have to send a flush.
A second connection with its own client core is just another mount to the first, so whatever reaches the tree by another way is right by the old rules. It costs a second set of sessions, and DIR becomes a mount point.

## The stale mtime

The kernel marks attributes as valid before it stores them, so a `stat` beside a reply with new values can show the old. The prototype saw 3 in 20,125 changes. Now a timeout is given only after the daemon has read the kernel's copy and found it current,
or for an inode that the kernel lacks. Before a change the daemon stats the inode itself, and answers with no timeout. A directory must be asked about eight times first, or `tar` would pay a withdrawal for each file.
`open_by_handle_at` makes the dentry expire, which costs one lookup, and brings back [the raced revalidation](../../bugs/kernel/raced-lookup-unmounts.md) before Linux 7.3. That is answered from the caller's stack.

## Requests

For each of 763 headers, counted at `/dev/fuse` on Linux 7.3:

| | first time | second | third |
|---|---|---|---|
| `tar x` | 13.5 | | |
| `du` | 1.1 | 1.0 | 0 |
| `grep -r` | 3.4 | 3.0 | 2.0 |
| `rm -r` | 4.1 | | |

Weighed on paper, and not built:

- **Refusing `OPEN`** leaves one flush for a read, not an open and a release, and none if `close` need not be loud. But the daemon would first hear of a writer during an extending write, when the kernel files no reply, so no timeout could be withdrawn.
  Nor would a `syncfs` know which files may have stores through a mapping. So there is no switch for a quiet `close`: with `OPEN`, it would spare one request in 13.5 of `tar`, and none of a reader's.
- **Leaving a busy directory its timeout** would spare `tar` two getattrs a file. Its next `setattr` would reopen the race.
- **`FOPEN_DIRECT_IO` for appenders** keeps an append in one request, but a reader can then see zeros in the old last page. The first part takes the rest from the caller's memory instead.

## Times

`scripts/bench-run` at commit 8c0c5db8, on 32 idle cores:

| seconds | `deputy run` | the local disk |
|---|---|---|
| `tar x` | 49.4; 52.4; 51.1 | 3.9; 3.6; 3.7 |
| `make tinyconfig` | 8.8; 9.2; 9.4 | 6.6; 6.5; 7.1 |
| `make -j32` | 20.6; 24.4; 22.1 | 14.4; 15.2; 15.4 |
| `make` again | 1.70; cut off; 1.81 | 1.26; 1.35; 1.38 |
| An empty job, from start to end | 0.12 to 0.23 | |

The builds take 1.3 to 1.6 times as long as on the disk. `tar` was guessed at 10 s, and is five times that: about 45 µs a request. [A plain mount is slower still on that machine](../../measurements/tar-under-run.md).

## `--keep`

A leader could remove a tree by itself only on its own shard, and that would be a second way to change the tree. So a server runs an ordinary client while it has such work. It uses the default client credentials, since a certificate serves one role.

## What testing found

- **A running job's kept tree was removed.** A server takes a job for gone when no session has the claim's label. Certificates had got names meanwhile, which sessions add to their labels, and the claim did not.
  The job cancelled each due time within half a second, so it took a very short `--keep`, or a pause. The claim now takes the session's own label.
- **A later job's work was removed**, if its directory had been moved into a kept tree. A claim found that tree by its top's stamp. It now walks up to the root.
- **A worker's clock set the due time.** One that was behind shortened the time, or ended it at once. Now only servers set it, which costs them one more change for each such job.
  Each goes by its monotonic clock, and starts anew with a time that another has set, once that seems due. Timing every tree anew at each election would mean scanning them all.
- **The remover emptied a tree that had been renamed to safety.** It now looks up the whole path before each step. One removal that is under way still happens.
- **A job's rename of a directory above its claim was saved without the work below**, since two client cores order nothing between them. That rename now syncs the claim first.
  The same gap let `mv` across the edge save its removal before its copy, and lose a saved file. Not every removal can wait for the other side's sync, so only that of a thread which has made a name there does.
- **`--force` killed the old job and then failed** if that had a file open for writing. It now tries again while that job dies.

## An exchange detached mounts

Withdrawing a directory's timeout makes its dentry expire, just before the exchange. A revalidation then found the other inode, and Linux 6.1 and 6.12 detached the mounts below: in 32 of 175 exchanges beside two looping `stat`s.
A rename's cure won't do, since the name is not missing. So the daemon renews both dentries first, and a lookup that is read before the answer finds what the name had. Then none of 90 did.
A thread that has seen the dentry expired, and sends its lookup only after the answer, is not covered.
