# A mount that was started detached refused writable mappings

**Found by** a tester of the looks at callers. After `nohup deputy mount &` or `setsid -f`, `mmap` gave `ENODEV`, and SQLite's write-ahead log failed.

**Cause.** A mount learns whether it may read its callers by reading the program that started it. Once that has ended, the parent is process 1, which that machine seems to hide even from root.

**Fix.** Process 1 is no evidence. **Cost:** a mount that process 1 really starts, under a policy that hides all callers, does not know that. It gives them `EIO` for a `read` beside a writable mapping.

**Test.** `unseen_callers::a_job_that_is_started_detached…`. Without the fix it can fail only where process 1 is hidden.
