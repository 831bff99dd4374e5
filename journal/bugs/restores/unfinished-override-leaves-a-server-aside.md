# A server had to be replaced after an interrupted override

**Found by** the author of [the override](../../decisions/restores/one-copy-goes-on.md), in random runs.

**How it showed.** An override chose a server, which was lost before the shard served. The next one passed it over. On its return it stood aside for good.

**Cause.** It had committed the first override's own entries, which the new history lacks. In all 16 cases that 30 runs gave, it had no change that the others lacked.

**Fix.** Such a replica discards its copy and catches up, once a current replica of the latest override has served and shows its last change. If it has a change more, it still stands aside.

**Tests.** `absence::interrupted_overrides_among_five_leave_aside_only_…`, and `overriding::a_copy_whose_override_never_served_…` for both outcomes.

**Cost.** It fetches the whole shard.

**Still open.** The chosen copy takes its whole log for committed, so its change more may be one that was never confirmed. That leaves a server aside in 8 of 120 random runs. The first 30 had none until the merge changed what their seeds draw.
