# A clone that an override gave up kept its source for good

**Found by** a tester of the operator's tools.

**How it showed.** After `release-packs` the source was removed, and its packs stayed.

**Cause.** The hold named a loan of the lost time, and the borrower's horizon went by its latest loan, which was older.

**Fix.** From format 11 on, releasing the packs moves the horizon up to the present.

**Tests.** `shard: loans::tests::the_horizon_passes_the_loans_that_an_override_has_given_up…`.

**Cost.** Such a shard writes a usage report from then on, as any borrower does.
