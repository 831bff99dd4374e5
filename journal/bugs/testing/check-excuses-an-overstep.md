# `deputy check` could excuse an honest mount's eviction as a liar

Found by reading, after testers had found four ways in which the defences against liars harmed honest mounts.

**The cause.** The check sees an eviction only by its loss, and any fault of that mount excuses that. The simulator has always failed at such an eviction, but had none of those shapes.

**The fix.** The check reads the servers' logs at its end, and fails for each eviction with that reason. Its load still has no FIFOs.

**The tests.** `an_eviction_for_overstepping_fails_a_check…`, and the simulator's `rearranging`.
With the four fixes taken out, three of those scenarios fail. In the fourth, of a false cycle, the climb waits before the old check is reached; `shard/tests/core/liars.rs` covers that.
