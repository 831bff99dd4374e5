# After a killed append of many pieces, a later append overwrote saved bytes

**How it showed.** Found by a tester of the clients. A `writev` of 600 pieces was killed in mid-call. Its kernel kept a size in the middle of those bytes, `sendfile` stopped there, and an io_uring write with `RWF_APPEND` landed on a later, synced append.

**Cause.** The first request [brings all the pieces](append-of-many-pieces.md), but the mount noted only its own length, and counted on the later requests. It had succeeded, so nothing was in doubt.

**Fix.** Such an append puts the size in doubt at once (`appended_ahead` in `kernel-cache/src/sizes.rs`). If a descriptor watches the size, the kernel gets it before the first answer.
A hidden write at a former end is also refused if a failed call of this mount's has moved the end, or the mount's own note of the size turns out to be wrong. Before, that took another mount's change, so the same tester's io_uring append landed on a plain write that had just been killed.

**Tests.** `doubts::the_size_that_a_killed_append_of_many_pieces_has_left_reaches_its_own_kernel`, and `a_write_at_the_end_from_before_a_killed_one…` in `kernel-cache/tests/races.rs`.

**Cost.** One round of settling for each append that the kernel splits, if its file is open other than only to append.
