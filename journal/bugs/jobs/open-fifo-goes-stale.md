# In a job, an open FIFO with no name gave `ESTALE`

**Found by** a tester of claims. It did so 25 s after `mkfifo p; exec 3<>p; rm p`.

**Cause.** The kernel opens a FIFO by itself. An ordinary mount keeps one from its getattr on, and a claim did not.

**Fix.** A claim keeps it from the reply that brings it until the kernel forgets it.

**Cost.** None.

**Test.** `an_open_fifo_in_a_job_outlives_its_name`.
