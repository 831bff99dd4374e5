# A job handed a lock over before its work in its directory was saved

**Found by** a tester of the clients.

**How it showed.** A job locked a shared file, wrote a result in its own directory, noted that in a shared index, and unlocked. Another mount took the lock and read the index. The job's daemon then died, and the result was lost.

**Cause.** An unlock followed only the work of its own client core.

**Fix.** The core remembers which writers have locked each file. Each unlock that goes to a shard, and each end of custody, now also waits in the line until the mount has had those writers' [other sides](../../decisions/jobs/moves-across-edges.md) save. The program's call waits for nothing. If that work is lost, the holder has failed, and the lock goes.
To wait in the call would have been less code. But it would sync the build at each unlock under custody, and a dying process could not wait for its `close`.

A tester of this fix stopped a job's daemon, and a lock that a sidecar had let go was then kept from everybody. A side that does not answer an empty request within 3 s now counts as failed, as a silent holder does. A plain deadline would have given the lock away in each outage of the store (`a_stopped_job_keeps_no_lock…`).

**Cost.** One listing in `/run` for each such unlock, and a sync of the other side if that has unsaved work. Until then the file can't be locked again, as after any unsaved work under a lock.

**Tests.** `edges::a_lock_outside_a_jobs_directory_is_handed_over…`.
