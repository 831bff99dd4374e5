# A test started its next job while the agent of `--on-loss` still ran

**How it showed.** Once, on a starved guest with Linux 6.1, `loss::the_recipe_for_on_loss…` got `EIO` from the first `syncfs` after the loss had been accepted.

**Cause,** by reading. `deputy loss --accept` accepts, and then takes the error that the kernel has kept for the next `syncfs`. The test went on as soon as the loss was accepted, though the guide says to start no job while the agent runs.

**Fix.** The test also waits for the agent to end. Its assertions are the same.
