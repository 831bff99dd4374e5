# On old kernels `munmap` returns before its stores have arrived (half open)

**How it showed.** Found while testing the clients, on Linux 6.12. After `open`, `mmap`, `close`, a store and `munmap`, another mount read the old bytes in 16 tries of 20.

**Cause.** Before Linux 6.16 the kernel sends a copy of the page, and counts that as written. With no descriptor left, no request of the program's waits for it. Neither judge has that kernel's write-backs.

**Fix, for what the program does next on that mount.** Changes, locks, unlocks and the `close` of a descriptor that has locked wait for the write-backs that came before them (`filesystem/src/requests/write_backs.rs`). So no `DONE` file or unlock overtakes the stores.

**Test.** `mapped_pages::nothing_that_follows_munmap_overtakes_its_stores`.

**Cost.** On those kernels such calls wait as long as the write-back does, whichever file it is of. That can be for a recall, or for room while the store is away.

**Still open,** with `munmap_returns_before_an_old_kernel…` expected to fail there. A reader that is told by other means can get the old bytes. So can any, if the kernel holds the write-back behind [other kinds of request](change-overtakes-scattered-stores.md), or the program is killed as it waits.
The test shows why no cure is possible in the mount: `munmap` has returned before it has heard of anything. Use `msync`.
