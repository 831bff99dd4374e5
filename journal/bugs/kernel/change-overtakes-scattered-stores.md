# On old kernels a rename or unlock after `munmap` overtook scattered stores

**How it showed.** Found by a tester of the clients, on Linux 6.12 with 40 GB. A job stored to 12,000 pages, none next to another, called `munmap`, and renamed the file or ended a lock. Another mount then read zeros in the last of them.

**Cause.** Each run of pages is one write-back. The kernel lets 1,024 requests be under way that nobody waits for, and holds the rest in a queue which all other requests pass. [The change waited](munmap-does-not-wait.md) only for those that had come before it.

**Fix.** The mount counts write-backs (`filesystem/src/requests/write_backs.rs`). After 128, the next change has it read all that the kernel has sent. If fewer than 128 are unanswered then, the kernel holds none. Otherwise the change waits for those, and looks again.
Another program could keep that queue full for good. It is served in order, so the wait also ends after as many pages as the kernel had copies of (`nr_writeback_temp`).

| Option, not built | Why not |
|---|---|
| A higher limit | It ends at 65,535, and also bounds the mount's memory |
| A limit of 512 dirty pages | The kernel's limit is soft, slows every store, and needs a writable `/sys` |
| The mount's own `fsync` of the file | That takes the file's lock, which the rename holds |

**Cost.** Only before Linux 6.16. A change waits for the whole backlog, and for up to 32,768 more pages beside a program that keeps 128 write-backs under way.

**Test.** `mapped_pages::a_change_after_munmap_overtakes_none_of_thousands…`. It lifts the mount's share of dirty pages, and stops the daemon until all write-backs are queued.

**Still open.** About 900 reads and releases can fill the limit too (`a_change_follows_stores_that_an_old_kernel_holds…`). A change can't wait for reads: they may wait out an outage of the store, or for that very truncation.
By reading, the kernel also keeps a file's new write-backs to itself while another thread syncs or truncates it.
