# L8: a mount wrote under a lock that had moved on

**How it showed.** The lock file was on one shard and the data on another. The holder was cut off from the first, and evicted there. The next holder wrote and synced. The first then overwrote that, with success.

**Cause.** A change checked only the leases of the shards that it touched. Syncs and `close` checked the lock's.

**Fix.** Every change first waits until the mount has a lease on each shard where it holds a lock, or let go of one past the lease (`client/src/ops/dispatch.rs`). If the session has ended, that is a loss, and the change fails.
A change that was answered under the lease needs nothing more: the next holder can't read or write those bytes without recalling it.

**Tests.** `sim: locks::a_mount_whose_lock_has_moved_on_changes_nothing_on_other_shards`. The oracle only asked whether work was saved before its lock moved. It now also fails any change by a client that has lost a lock and not yet said so.

**Cost.** While a shard is out of reach, a mount with a lock there makes no change on any shard, for any of its programs. Which of them rely on the lock can't be told. Reads go on, so a program may read under a lock that it has lost. It learns of that from its next change, sync or `close`.

Holding reads back too would only delay them: reading goes on after a loss. A mount 1.5 s away still has both leases at once (`sim: locks::a_distant_mount_that_holds_a_lock…`).
