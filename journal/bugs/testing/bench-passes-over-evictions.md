# `deputy bench` succeeded although sessions were evicted

**How it showed.** A farm that lost thousands of healthy sessions exited with 0.

**Cause.** Only wrong answers failed a run. Evictions and failed calls were just two more figures.

**Fix.** They fail it too, after the report is printed. The deaths that a benchmark causes itself were never counted. It can't know of a fault that somebody else causes, so it fails then as well.

**Tests.** `a_wrong_answer_a_failed_call_or_an_eviction_fails_the_run`, and the exit status in `a_worker_that_has_lost_work_accepts_that_and_goes_on`.

**Cost.** None.
