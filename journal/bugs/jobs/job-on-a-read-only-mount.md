# Root's job on a read-only mount had a tree removed

**Found by** a tester of the clients.

**How it showed.** With `--keep`, `--files` or `--force`, `deputy run` on a read-only mount changed the cluster, and gave 0.

**Cause.** Only the job's paths were read-only. Its daemon made the claim by itself, and only a user's job looked at the mount's options.

**Fix.** No job starts there, since each claim is a change that refuses others' writes.

**Test.** `job_views::no_job_starts_on_a_read_only_view`.
