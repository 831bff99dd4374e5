# A removed seal, and a job that was put out, were still shown

**Found by** a tester who followed the journal's leads. A `stat` found a file 15 s after its removal was saved, on a worker that was paused or cut off.

**Cause.** The kernel kept both with endless timeouts.

**Fix.** [Those now run out](../../decisions/jobs/terms-of-claims-and-seals.md) before the tree can change.

**Cost.** Ending a dead job's claim takes 20 s. That entry has the rest, and what is left.

**Test.** Those of `claims_ending.rs`, and `a_revoked_claim_keeps_writers_out…` in the simulator.
