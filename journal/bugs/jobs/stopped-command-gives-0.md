# A clone whose mount ended gave 0 for a partial copy

**Found by** a tester of whole trees. A sidecar's `deputy clone && deputy remove` beside the job's end left 143 of 5,000 files.

**Cause.** Only the first call got the error that stopped the command, and later ones got one that was never reported. Three callers dropped the first: entering a directory, resolving the original, and announcing a size.

**Fix.** The command keeps that error, and gives it to every later call. Its end reports it unless an entry has. So no caller can drop it.

**Cost.** None.

**Test.** `a_command_that_is_stopped_at_any_step_has_either_done_all_or_reported_a_failure`.
