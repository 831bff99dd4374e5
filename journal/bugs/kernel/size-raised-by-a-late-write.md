# A read went by a size that the file no longer had

**How it showed.** Seed 53410883 at af270e7. It needs no timeout.

**Cause.** The client core made a write, and its answer was slow to reach the kernel. Another mount emptied the file, and the kernel was settled to that. Filing the write's reply then raised its size again.
The next answer would have shown the difference, but that was this mount's own truncation, which sets what we expect. While it was under way the kernel discarded every getattr, and a read went by the old size.

**Fix.** A write that raises the size puts it in doubt, if a later version of the file has been seen since the write began (`Inodes::written`).

**Test.** `a_size_that_a_late_write_has_raised_is_doubted_though_a_truncation_follows`, in `races.rs`.

**Cost.** One round of settling, in that race.
