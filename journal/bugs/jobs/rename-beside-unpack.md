# Beside `unpack`, a job's rename moved the wrong file

**Found by** a tester of jobs. A name went on showing a removed file, and `O_CREAT` gave `EEXIST`.

**Cause.** The daemon changes a name first and drops its dentry afterwards, which takes the directory's lock. A request that had that lock went by the old dentry.

**Fix.** Such a request gets `ESTALE`, and the kernel looks again. It does so only once, so the daemon leaves that name alone until the second pass is over (`claimed/turns.rs`). Nor does it change a name while a request for that is under way.

**Cost.** Each change of a name enters a short table. A command waits a second if the kernel refuses a second pass by itself, and a thread that takes longer than that to start over can see `ESTALE`.

Not built: dropping the dentry first, which would detach mounts at a change that is then refused. Nor making the change under the directory's lock, since the drop needs that lock too.

**Test.** `a_rename_beside_unpacks_of_its_name…`, `a_create_that_is_not_exclusive_succeeds_beside…`.
