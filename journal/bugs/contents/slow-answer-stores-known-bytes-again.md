# A second's stall had known bytes stored again

**How it showed.** `unpacking::from_the_third_job_on…` failed once in CI, on a busy machine: a `cp` of a known tree uploaded 4,538,202 bytes, where 2.5 MB are allowed. The store's gain shows that they were one pack.

**Cause,** by elimination. One whole batch had no answer from the index. A client gave up on the answer after a second, or at once if the index's leader was overdue. That second was chosen when the index answered from memory.
Since [it reads what it finds](sync-rests-on-a-lost-shared-pack.md), an answer takes 50 ms on a quiet machine, and took up to 0.88 s on a busy one. A store that needs a second for a read defeated sharing altogether.
Forty-five runs of the test beside busy processors and disks all passed, so what stalled in CI is not known. Stopping every node for 1.1 s during a `cp` gave the same sign, whole batches stored again, in 2 jobs of 16, and in none of 16 with the fix.

**Fix.** A batch of over 64 KiB, which would wait for the store in any case, waits for the answer while its connection lasts, for up to 10 s. A recall still ends the wait within 250 ms, and small batches wait as before. The test is unchanged.

**Test.** `sim: searches::a_large_batch_is_not_stored_again…`, for a slow read and for paused servers, and `a_large_batch_waits_for_no_answer_that_is_lost…`.

**A bug that the fix brought.** A listing of a shared directory waits for its own mount's changes there, and no recall is sent for that. So it took the whole 10 s. It now ends the wait as a recall does: `a_large_batch_keeps_no_listing…`.

**Cost.** A large sync waits up to 4 s, once, for an index that has fallen silent, and 10 s for known bytes if only the index's server can't reach the store. It was 1 s.
