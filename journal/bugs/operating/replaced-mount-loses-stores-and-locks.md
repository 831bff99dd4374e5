# A replaced mount lost stores and locks in silence

**Found by** a tester who followed the journal's leads.

**How it showed.** After `umount --lazy` and a new mount, a program that was still in the old one mapped a file, or took a lock. The old daemon was killed. The program wrote `DONE` by its path, and `syncfs` succeeded.

**Cause.** A new mount reads what its predecessor has at stake once, at its start. The old one then saves each change at once, which covers neither stores nor locks. It also looked at that bit before a change and not after, so a change that waited across the replacement was answered unsaved.

**Fix.** A replaced mount refuses new locks, and `O_RDWR` where that allows mappings. Each request that may put something at stake counts itself in the dirty word before it looks at the bit, and a new mount takes such a count for a loss.
To have the new mount watch the old one's word was rejected: it would have to write the old one's pages back at each sync, and confirm its locks before each change. To count each new lock as a loss there would let any user stop the new mount.

**Cost.** A program such as SQLite must enter the new mount before it opens a database. Two atomic operations for each change.

**Tests.** `edges::a_mount_that_has_been_replaced_takes_no_lock…`. The count has no test of its own.
