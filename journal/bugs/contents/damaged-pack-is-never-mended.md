# A damaged shared pack was never mended after an election, or a refused write

Found by a tester of the store. Its files gave `EIO` though twelve more jobs had written their bytes.

**The cause.** A damaged pack was checked again only when its bytes entered the catalogue. A new leader learnt its list after they had, and a mend that failed had used up that occasion.

**The fix.** A checkup that brings a list is followed by another if any of those chunks are shared. A report or a failed checkup has the pack checked in the collector's next round, which bounds the cost to one reading a round.

**The tests.** `a_damaged_pack_is_mended_from_bytes_that_were_shared_before…`, `a_damaged_pack_is_checked_in_the_next_round…`.
