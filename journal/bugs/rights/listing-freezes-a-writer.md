# A listing froze and evicted a writer of many names (P2)

**How it showed.** A mount had made 500,000 long names under its right on a prefix, and another listed the directory.

**Cause.** It took the names out of its cache one by one, and each leaf that became empty moved all later ones. Merging a large grant into a large directory did the same with each leaf that split.

**Fix.** Whole leaves go in one step, and a merge sets the later leaves aside until it reaches them (`proto/src/entries.rs`).

**Test.** `a_large_range_comes_and_goes_without_moving_each_leaf_for_each_other` counts the leaves moved: 4 and 7 million for 5,000 names before.

**Cost.** None.
