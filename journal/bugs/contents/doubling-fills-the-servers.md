# Doubling a small file with `cat` filled the servers

**Found by** a tester of contents. A tester of the limits found the removal.

**How it showed.** `cat f f > g; mv g f`, from 12 bytes, filled servers of 1 GiB with a file of 135 MiB. To remove a file of 17 million extents took a server over its memory.

**Cause.** A copy borrowed every extent, however short, and borrowed extents never join. No quota counts them. At a removal, the list for the collector took all of a file's extents before it looked at its length.

**Fix.** A call shares at most 16 extents, and one more for each KiB. Shorter ones are read and written. The list takes no more than it could keep.
A program can still make one extent with each call, and hard links are still counted nowhere. To count both takes a change of the accounts' format, and of what a quota means.

**Cost.** A copy of a file that was written in scattered pieces of under 1 KiB moves its bytes.

**Tests.** `sim: quotas::doubling_a_small_file…` and `clones::many_short_extents_are_not_shared`, and `a_trail_that_is_about_to_be_too_long…` in `namespace`.
