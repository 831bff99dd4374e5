# `status` was healthy beside a damaged pack

**How it showed.** Found by a tester of the store. Reads gave `EIO` and `fsck` named the file, but `status` exited with 0.

**Cause.** Mounts reported only shared packs, and only to the index. Nobody kept what `fsck` had found.

**Fix.** Mounts, `fsck` and compaction report to the shard's collector. It reads the pack itself, and counts it while a file needs bytes that it lacks. Its list is in the store, beside the censuses, so it outlasts the leader.
An entry in the log would do that too, but this is no part of the tree's state, and only the store can end it.

**Cost.** Each round of a shard's collector reads up to 16 packs that are reported or damaged. A new leader makes three more requests.

**What is left.** Nothing reads the store unasked, so `status` knows only of damage that somebody has met. A report is lost if its leader goes within 2 s.

**Tests.** `damaged_packs::`, and `packs: damage::`.
