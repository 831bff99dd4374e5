# A caller that could not be read got the bold answer

Found by reading every use of `/proc`, after [one of them had lost data](failed-look-loses-a-read.md).

**Cause.** In each, "no" and "could not tell" were one value.

| Use | What a failed look did | Now |
|---|---|---|
| Reads into mappings, and threads that cut pages, without `CAP_SYS_PTRACE` | Synced bytes could be lost | That mount refuses writable shared mappings. So does one under Yama's scope 3, or on a kernel that shows no stacks |
| A lock on a file that is open only to append | One from `SEEK_END` went by the old size, so two mounts could both lock "the end" | It waits until it is killed, or gets `ENOLCK` |
| The flags of a write at an old end, with `O_APPEND` | It appended, also against `RWF_NOAPPEND` | `ESTALE`. Flags that are always hidden still count as absent |
| Credentials | Uid 0 had every capability | It has none |
| Leases, at a `syncfs` | A lease on another file system's inode of the same number had that file's pages dropped | The device must match too |
| Whether a thread sleeps, or cuts pages | [It had filed its reply](woken-thread-passes-for-asleep.md) | It is looked at again |

The others were cautious already. An unseen `ftruncate` to an old end gets `ESTALE`. Unread pieces are written part by part. Unread paths, signals, owners and cores cost time.
An unseen revalidation has only [the rule](raced-lookup-unmounts.md#one-rule) to protect it, since "found" could be stale.

To refuse such mounts altogether would be simpler, and would end mounts in ordinary containers.

**Tests.** `unseen_callers`, which takes the daemon's descriptors away. In `mount/src/task.rs`, `a_thread_of_roots_that_cannot_be_looked_at…`.

**Cost.** Without `CAP_SYS_PTRACE`, mold, Go's linker, LMDB and SQLite's write-ahead log get `ENODEV`. And `O_RDONLY` descriptors there read through the page cache, with its races: FUSE has no other way to allow only their mappings.
