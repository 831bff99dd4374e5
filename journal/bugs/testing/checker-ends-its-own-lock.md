# `deputy check` blamed the locks for its own `close`

**Found by** a tester of names and locks. "VIOLATION of Locks" came in 6 of 106 runs, and on tmpfs too.

**Cause.** One read in eight goes through a mapping of a second descriptor. Closing any descriptor of a file ends the process's `fcntl` locks on it, so the ledger was then updated with no lock.

**Fix.** The second descriptor lasts as long as the first. The mapped read, the kind of lock and the judge are as they were.

**Test.** `load::calls::a_mapped_read_leaves_the_files_fcntl_lock_in_place`. On tmpfs the load now loses 0 of 332 updates under `fcntl`; it lost 35 of 999. **Cost.** None.
