# `--force` lost a dead job's tree to its old `--keep`

**Found by** a tester of [the claims' terms](../../decisions/jobs/terms-of-claims-and-seals.md), which had caused it. A retry began some seconds before the tree was due, waited 20 s, and found it gone.

**Cause.** The expiry came due during the notice, and waited for the same claim. That claim's end woke it before the new job could make its own.

**Fix.** A forced end starts the expiry's time anew, both as it revokes the claim and as it ends that. An expiry that has waited for a claim which another has ended leaves the tree until the server's next look.

**Cost.** A `--force` that fails afterwards has made the tree stay for longer.

**Test.** `a_kept_tree_whose_time_runs_out_during_a_forced_claims_notice…` in the simulator.

The same tester found that `deputy remove --force` of a file in a claim had begun to say "Not a directory". It looked for claims on that file.
