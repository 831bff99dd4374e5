# The test of unpacking failed one run in thirteen

**How it showed.** On two cores, `unpacking::from_the_third_job_on…` charged the third job 5.1 MB, where 2.5 are allowed.

**Cause.** The test was wrong. It waits until the servers have copied the second job's bytes, but it counted copies that were still under their temporary names.
Once renamed, such a copy was a new object, and the third job was charged for it. Fifteen plain runs on two cores did not show that, nor did delays of up to 4 s.
With each large copy's `fsync` delayed by 6 s, the third job was charged 103 MB.

**Fix.** The wait counts only finished copies. The limits and the workload are the same. With that delay the third job is now charged 0.2 MB. **Cost:** none.
