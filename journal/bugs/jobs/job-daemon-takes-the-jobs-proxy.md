# A job's `http_proxy` took its mount from the store

**How it showed.** Found by a tester of jobs. With a proxy that refuses the store, the job's save never ended, and its work was lost once another mount read it.

**Cause.** The daemon inherited the environment of `deputy run`, which is the job's. So did `AWS_SESSION_TOKEN` reach it, and keys that only the machine's mount had did not.

**Fix.** A mount's options include the environment that it was started with. The job's daemon gets that and no other, but for the settings of the log. Only root can ask for it.

**Test.** `s3::a_jobs_proxy_is_not_its_mounts`

**Cost.** One more question to the machine's mount at each start. Variables for a job's mount must be given to the machine's.
