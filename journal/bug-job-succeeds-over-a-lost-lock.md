# A job succeeded though another mount had lost its lock

**Found by** a tester of the mounts.

**How it showed.** A job ran `flock FILE COMMAND` with FILE on another Deputy mount, and added 1 to a counter. That mount was paused for 3 s, and a third took the lock and added 1 too. One update was lost, and the job gave 0.

**Cause.** A mount left [its note](bug-job-succeeds-over-work-elsewhere.md) only before a change, or an `open` for writing. `flock` opens for reading.

**Fix.** It leaves one before a lock too. To leave it after the grant would spare a job that is refused, but miss a loss that comes in between.

**Cost.** A job that has asked for a lock on another mount waits for that mount's work and shares its losses, even if it only reads, or has unlocked long before. Each thread that takes locks has its ancestors looked up ten times a second.

**What is left.** Where no note can be left, a change is saved at once instead. A lock has no such way out, so there only its descriptor reports the loss. To refuse such locks would break those jobs when nothing is wrong. `jobs::a_job_from_a_setuid_launcher_fails…` is expected to fail.

**Test.** `jobs::a_job_fails_if_another_mount_loses_its_lock…`, for `flock` and `fcntl`. Both jobs gave 0 without the fix.
