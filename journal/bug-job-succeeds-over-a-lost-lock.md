# A job succeeded though another mount had lost its lock

**Found by** a tester of the mounts.

**How it showed.** A job ran `flock FILE COMMAND` with FILE on another Deputy mount, and added 1 to a counter. That mount was paused for 3 s, and a third took the lock and added 1 too. One update was lost, and the job gave 0.

**Cause.** A mount left [its note](bug-job-succeeds-over-work-elsewhere.md) only before a change, or an `open` for writing. `flock` opens for reading.

**Fix.** It leaves one before an exclusive `flock` too. An exclusive `fcntl` lock needs an `open` for writing anyway. To leave it after the grant would spare a job that is refused, but miss a loss that comes in between.

**Cost.** A job that has asked for such a lock on another mount waits for that mount's work and shares its losses, even if it only reads, or has unlocked long before. Each thread that takes locks has its ancestors looked up ten times a second.

**Shared locks counted too, at first.** A tester of the fix showed that a job which only queried an SQLite file on another mount then got 125 for a stranger's older loss, and waited for a stranger's upload. That takes plain use, so it was worse than the bug, and was undone.

**What is left.** A lost shared lock fails no job. It would need a second kind of note, which asks for no save and counts only later losses. Where no note can be left, a change is saved at once instead. A lock has no such way out, so there only its descriptor reports the loss. To refuse such locks would break those jobs when nothing is wrong. `jobs::a_job_from_a_setuid_launcher_fails…` is expected to fail.

**Test.** `jobs::a_job_fails_if_another_mount_loses_its_lock…`, whose job gave 0 without the fix, and `a_job_with_a_shared_lock_on_another_mount…`.
