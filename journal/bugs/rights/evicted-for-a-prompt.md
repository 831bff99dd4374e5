# A paused mount was evicted for lookups of names that it did not hold (P1)

**How it showed.** A mount paused for 3.5 s and lost its work, because another had looked up twelve missing names in a directory where it held a few others.

**Cause.** For a reader of many names the leader *prompts* the directory's writers with a flush, in case they are done and will give it up. Nobody waits for that flush, but it was a recall like any other, with a deadline.

**Fix.** A prompt is only a message (`Recalls::prompt`). It is neither logged nor repeated, so it has no deadline, under this leader or the next, and does not shorten a lease or the patience for a later recall.
Voiding it after a while would have left all three.

**Test.** The scenario `a_silent_writer_is_not_evicted_for_lookups_of_names_that_it_does_not_hold`. The oracle did not see it, because it excuses the eviction of any client that has been silent for a patience.

**Cost.** A dead writer's names stay its own until somebody needs one, so until then readers of that directory ask for each name.
