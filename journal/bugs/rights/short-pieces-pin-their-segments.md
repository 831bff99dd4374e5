# Reading a 75 KB log took 1.5 GB of the mount's memory

Found by a tester of the store, with no fault: a job logged a line after each output, so each line lay in another pack.

**The cause.** A piece within one block was a slice of its whole segment, and a read keeps every piece until it has all.

**The fix.** Such a piece is copied, as longer ones were. That costs a copy of at most 4 KiB.

The disk cache brought it back, since its pieces were slices of a whole file. They are copied too.

**The tests.** `a_short_piece_does_not_keep_its_segment_in_memory` and `a_short_piece_from_the_disk_does_not_keep_its_segment_in_memory`.
