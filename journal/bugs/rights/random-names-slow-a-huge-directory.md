# Past a million random names, creates in a directory slowed to 130 a second

**How it showed.** Found by [a hunt at the limits](../../decisions/testing/hunt-limits.md), in a directory that several mounts were filling.

**Cause.** Before it widens a right, the leader sees whether the predicted range has too many entries to send. It read up to 65,536 of them for that, at each query. No judge has directories of that size.

**Fix.** It counts by leaves, and looks into only the outer two (`Entries::exceed_within`). The verdict is the same.

**Tests.** `proto: a_large_range_is_measured_without_reading_each_entry` counts the entries that are read. `many_runs_agree_with_a_btree…` checks the verdict at its limits.

**Cost.** None. It still takes a step for each of up to 2,000 leaves.
