# One user can exhaust a mount that others share

Found by testers who read this journal, and under stress.

**Listings.** A user who replaced a directory's names between descriptors [had the mount keep every set](bug-descriptors-exhaust-the-mount.md), until it was killed for lack of memory.
Now each snapshot is charged to its user, for what it does not share with the one before. Beyond 1 GiB, not counting its largest, a user other than root gets `ENOMEM`.
Dropping old snapshots would refuse nobody, but a listing would then show two moments. The test is `serve: a_user_whose_snapshots_take_too_much…`.

**Locks.** A user took all 16,384 on a shard, and others got `ENOLCK`. That number is promised to a lone program, so a shard now allows twice as many, and a user must leave as many free as it has.
Each greedy user halves what is left, so it takes 16 user ids to leave none. A fixed reserve would go to the second of them. The test is `sim: limits::a_user_gets_a_lock_though_others…`. It costs a shard up to twice the memory for a session's locks.

| Still open | Why |
|---|---|
| A user's store through a mapping can't be written back, and that loss makes the mount read-only | The mount can't tell whose store it was, nor whose later change would mean "done" |
| A user with thousands of mapped files or waiting calls has the daemon start as many threads | Each may block in the kernel until another has run, so a plain limit would deadlock |

No fix for these was built. `deputy run` gives each job a mount of its own, which confines them.
