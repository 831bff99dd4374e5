# A job can give 0 and leave its claim

**Open. Found by** [the outside check](../../measurements/new-promises-under-faults.md), twice. Its mounts have a `--save-timeout` of 2 s, where the default is 30 s.

**How it shows.** A job's work is saved, and it then can't reach a shard for longer than that timeout. It gives 0, and warns that "the servers have not confirmed the end of the claim". Other mounts then get `EBUSY` there, as after a worker's death. The tree is whole.

**Cause.** `leave` in `mount/src/shell/leaving.rs` waits only that long for the end of the claim. The job's last save waits for as long as the servers do.

**Proposed cure.** After a successful save, wait for the end of the claim as for that save: until the servers answer, or a further signal comes.
