# `deputy remove` emptied a directory that had been moved out of its tree

**Found by** a tester of contents. Twenty synced files went from their new place, and the status was 0.

**Cause.** It entered each directory by the number in its parent's old listing.

**Fix.** Each removal has its route. See [routes](../../decisions/jobs/routes.md).

**Cost.** The rule's.

**Test.** `a_removal_takes_nothing_from_a_directory_once_that_has_left_its_tree`.
