# A job succeeded though another mount had lost its lock

**Found by** a tester of the mounts.

**How it showed.** A job ran `flock FILE COMMAND` with FILE on another Deputy mount, and added 1 to a counter. That mount was paused for 3 s, and a third took the lock and added 1 too. One update was lost, and the job gave 0.

**Cause.** A mount left [its note](job-succeeds-over-work-elsewhere.md) only before a change, or an `open` for writing. `flock` opens for reading.

**The first fix** left that note before an exclusive `flock` too. Shared locks counted as well, at first. A tester showed that a job which only queried an SQLite file on another mount then got 125 for a stranger's older loss, and waited for a stranger's upload. That takes plain use, so it was undone, and a lost shared lock failed no job.

**Fix.** Every lock leaves a second kind of note, which asks for no save. The mount remembers with it how many locks it had lost by then. At the job's end it waits until it is sure of its locks (`ConfirmLocks`), and marks the note if that count has grown. A mount that has died can't answer, which fails the job too. To leave the note after the grant would spare a job that is refused, but miss a loss that comes in between.

A tester of this fix got 0 from `flock FILE deputy run …`, whose lock is taken before the job exists. So a `close` of a descriptor that has asked for a lock leaves the note too, and the job's daemon closes each inherited one as it starts. The supervisor could not do that, since it would end its own `fcntl` locks.
To check every inherited file at the end would fail a job whose input is on a mount that has been restarted. An inherited lock still fails no job if no note can be left. Only its descriptor reports that (`a_job_from_a_setuid_launcher_fails_if…`, which is expected to fail).

A lock that had been lost before the job's start failed no job either, since its note began with the mount's count of lost locks as it was by then. But the daemon's `close` of that descriptor fails, so the mount now marks the note of any job that closes a descriptor which has asked for a lock and reports a loss. The job still runs, and then gives 125.

Where no note can be left, a change is saved at once. A lock has no such way out, so it gets `ENOLCK`. That also goes for a caller whose ancestors can't be found.

| Considered | Why not |
|---|---|
| Mark the note when the eviction is announced, and ask nothing at the end | A mount that is cut off has not heard of it yet, and the announcement can trail an answer |
| Follow which locks are the job's | They are inherited and passed on, and the kernel names only an owner's token |

**Cost.** A job that has asked for a lock on another mount waits while that is paused, or holds any lock without a lease. It fails if that dies or loses anybody's lock, even if it has unlocked long before. A job with another `/run`, or from a setuid launcher, can use SQLite only on its own mount. Each thread that takes locks has its ancestors looked up ten times a second.

**Tests.** `jobs::a_job_fails_if_another_mount_loses_its_lock…` and `…its_shared_lock`, `a_job_fails_if_a_lock_that_it_inherits_was_lost…`, `a_job_with_a_shared_lock_on_another_mount…`, `a_job_with_a_lock_on_another_mount…` and `a_job_from_a_setuid_launcher_gets_locks…`.
