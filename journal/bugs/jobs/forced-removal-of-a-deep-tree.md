# `deputy remove --force` took memory by the square of the depth

**Found by** a tester of limits: 3.6 GB for 30,000 nested directories.

**Cause.** Each level had its own copy of the list of the directories above it.

**Fix.** That list is now the level's [route](../../decisions/jobs/routes.md), which shares all but its last name.

**Cost.** None.

**Test.** `a_forced_removal_of_a_deep_tree_takes_little_memory`.
