# No random seed caught a planted bug any more

**Symptom.** `a_change_that_is_shown_after_its_transaction_is_lost_is_caught` failed in CI: none of its 2,000 seeds blamed Fresh with `ShowAbortedChanges` planted.

**Cause.** The bug shows only if a mount loses one shard of a transaction, keeps its lease with the other, and reads there just then. Changes in the cores reshuffle the seeds, and after the last ones none had that. Which change it was is not traced.

**Cure.** The test is now a scenario of the same name, which stages just that. The same oracle must blame Fresh with the bug planted, and the scenario must pass without it, for a loss on either shard. The planted bug and the code that it removes are unchanged.
