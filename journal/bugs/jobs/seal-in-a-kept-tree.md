# A kept tree with a sealed one in it was never removed

**Found by** a tester of plain use.

**How it showed.** The server warned every 11 s, and paused its other removals each time.

**Cause.** Its walk doomed no seal, and stopped at the first error.

**Fix.** It dooms a seal as the job's user would, spares one that this user could not, and goes on after an error.

**Test.** `a_kept_tree_is_removed_with_a_sealed_one_that_was_moved_into_it`.
