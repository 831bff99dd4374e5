# The disk cache gave another file's bytes after a restore from before the first start

**Found by** a tester of the clients.

**How it showed.** Servers and store were put back to just after `deputy init`. A new file then read as one of the first life.

**Cause.** The first era had no name, so both lives had the same, and the same packs.

**Fix.** From format 11 on, shard 0's first era is named. Caches go by that name, shared packs are numbered from it, and a mount of the other life is disowned.

**Tests.** `restored_state::a_mount_that_outlives_a_restore_from_before_the_first_start_fails`.

**Cost.** The shared packs of a new cluster have longer names.

**Left.** Private packs of the first era are still numbered from 0, since long numbers would cost every new cluster room. So an upload of the first life that lands after such a restore can still take the name of a new pack.
