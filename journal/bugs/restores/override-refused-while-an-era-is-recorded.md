# An override was refused while a cold start recorded its era

**Symptom.** `an_override_goes_on_with_the_best_copy…` failed in 3 of 8 rounds on starved cores. A trial run of `deputy override` had named a copy, and the real run said that no shard waits for anything that an override can end.

**Cause.** A replica on an old disk first says that a saved entry is lost. It then says for a moment only that its era must be recorded, which no override ends, and then again that the entry is lost.

**Cure.** It reports the loss throughout. What it does is unchanged, and so is the test.
