# Locks that one mount uses are its own

**Problem.** Every lock was a round trip and a log entry, and the next had to wait until the last unlock was saved: 2.1 round trips to lock and unlock a file that nobody else had seen.
SQLite takes three locks for each read. Waiters polled, with pauses of up to 100 ms, so whoever had just unlocked usually won again.

## Options

| | |
|---|---|
| Local under the file's right to write | One `stat` from another mount takes that right, and a database that is only read never wins it back. |
| Shared locks local under the right to read | A silent reader [forfeits](silent-readers.md) all such rights, so it would lose locks that nobody wanted. |
| Rights on ranges of bytes, as GPFS has | The most general, but a holder would have to refuse a recall, which nothing else does. |
| **Custody** of one file's locks, apart from rights | Chosen. The shard's table, inquiries and unlocks stay as they were. |

These were weighed on paper.

A client gets custody in the answer to its first lock, if the file has no locks and no two sessions have met there in the last second. For a file whose creation it has not sent yet, it just says so in that batch.
So a lock costs no round trip for a new file, one for an old one, and three for the first that another mount takes.

**Giving it back takes two steps.** One would not do. If it waited for the work done under dropped locks, `flock -n` would hang through an outage of the store, though the lock was plainly held. If it did not wait, a lock would move
before that work was saved. So held locks are listed at once, and the end of custody waits as an unlock does. A call that meets only custody waits, even with `LOCK_NB`: refusing it would report a lock that was dropped seconds ago.

**The price.** A silent mount with custody is evicted for another's lock, whether or not it holds one. So custody ends after one or two idle seconds. And the work done under a dropped lock is no longer flushed at once:
it lingers like any other, until somebody wants the lock.

## Waiters

The leader holds a waiter's query, and tells it to ask again when it is the oldest that could succeed. For two round trips, or 200 ms, no younger waiter gets in its way.
Granting the lock at once would save a round trip. But a grant to a paused waiter would hold everybody up for a patience and then evict it, and one to an interrupted call would have to be chased by its unlock.
A wake-up has no effect that needs undoing. The queue is not in the log: each query says how long its call has waited.

A shared lock does not queue behind a writer that can't go yet. Linux does the same, and otherwise a program that takes a second shared lock would deadlock.

## Compared with tmpfs

`end_to_end/lock_sequences.py` has four processes open, `dup`, `fork`, close, reopen and exit, and take, convert, test and drop locks of all three kinds on random ranges. It does the same on tmpfs, on one mount and
across two, and every answer must agree. It never sleeps. A reopen keeps the old file's release back, by setting the connection's `max_background` to zero.

## Directories

`flock` on a directory holds only within one mount, and no FUSE daemon can change that.

1. The system call, in `fs/locks.c`, calls the file's `flock` operation if it has one, and otherwise decides from the kernel's own list. `vfs_lock_file` and `vfs_test_lock` do the same with `lock`.
2. `fuse_init_dir`, in `fs/fuse/dir.c`, gives every directory `fuse_dir_operations`, which has neither. No flag of `INIT` or of `OPENDIR` changes that table.
3. So on a descriptor that is open, `flock` sends no request, not even for attributes. Let two mounts each have the directory open. Their daemons see the same whether the first, the second or neither then calls it.
4. A daemon can sway the answer only by holding a lock in its own kernel beforehand. If neither does, both calls succeed. If one does, `LOCK_NB` is refused on that mount though nobody has the lock, and every
   program that has the directory open elsewhere, such as `find`, would cause that. Polling `/proc/locks` learns of a lock only after its call has returned.

`fcntl` can take only read locks there, since a directory is never open for writing, and those exclude nobody.
