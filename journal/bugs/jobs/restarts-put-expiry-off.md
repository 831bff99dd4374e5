# Regular restarts put a tree's removal off for good

**Found by** a tester of limits.

**How it showed.** With a rolling restart in each `--keep`, the tree stayed.

**Cause.** Each new leader began the whole time anew, since it trusts no other's clock.

**Fix.** The time is counted in laps, and each is noted. See [the rules of expiry](../../decisions/jobs/expiry.md).

**Cost.** Up to eight more changes of each kept directory, or one an hour if it is kept for longer than eight. Each recalls the rights on that directory.

**Test.** `a_change_of_leaders_loses_one_lap_of_a_kept_trees_time_and_never_shortens_it`, in the simulator.
