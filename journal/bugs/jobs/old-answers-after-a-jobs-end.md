# A sidecar got old answers for good after its job's end

**Found by** a tester of claims. It followed a log while the job was finished, in 5 of 5 jobs.

**Cause.** The daemon answered a getattr from its own copy, with a timeout, also after it had emptied the kernel's cache.

**Fix.** It does not once the job is leaving.

**Cost.** None.

**Test.** `an_outsider_that_watches_files_while_their_job_ends_gets_no_answer_afterwards`.
