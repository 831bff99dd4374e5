# One user can exhaust a mount that others share

Found by testers who read this journal, and under stress.

**Listings.** A user who replaced a directory's names between descriptors [had the mount keep every set](descriptors-exhaust-the-mount.md), until it was killed for lack of memory.
Now each snapshot is charged to its user, for what it does not share with the one before. Beyond 1 GiB, not counting its largest, a user other than root gets `ENOMEM`.
Dropping old snapshots would refuse nobody, but a listing would then show two moments. The test is `serve: a_user_whose_snapshots_take_too_much…`.

**Locks.** A user took all 16,384 on a shard, and others got `ENOLCK`. That number is promised to a lone program, so a shard now allows twice as many, and a user must leave as many free as it has.
Each greedy user halves what is left, so it takes 16 user ids to leave none. A fixed reserve would go to the second of them. The test is `sim: limits::a_user_gets_a_lock_though_others…`. It costs a shard up to twice the memory for a session's locks.

**Threads.** One thread stored into 6,000 mapped files, and the servers were paused. The daemon had 6,651 threads: at the end of the lease it dropped each file's pages, and each drop waited for a write-back. With clean pages it had 87.
A plain limit would deadlock, or let one user keep another's old pages in sight. So a fix had only drops of files that are open with `O_RDWR` take turns, 512 for each user.
**That was undone.** A tester showed old bytes in a mapping 8 s after another mount's write, since a file that waits for a turn keeps its pages.

A thread is the only way to hide a page that can't be written back yet. So it is the dirty pages that are bounded now, by the kernel's own limit for the mount (`max_bytes` in `/sys/class/bdi`).
A program that stores beyond it waits. Nothing is dropped, refused or saved without a lease. With stores in 3,000 files:

| Limit | Threads | Filling 64 MiB | Random stores into 16 MiB, a second |
|---|---|---|---|
| 228 MiB, the default there | 3,040 | 0.29 s | 1,064,000 |
| 8 MiB | 416 | 0.23 s | 64,000 |
| **2 MiB** | 148 | 0.47 s | 38,000 |

That cost is too high for every day, so the limit holds only while over 256 files may have stores (`mount/src/shell/mappable.rs`). One user can therefore slow the others' scattered stores.
The kernel lets each thread overshoot a little, so the bound is not exact. The test is `threads::stores_in_many_files…`.

| Not built | Why |
|---|---|
| Record write-backs without a lease, once many wait | It takes the right to write, and that the mount holds no lock. Any user can take one |
| Answer them, and keep the bytes | `munmap` would return while other mounts can read the old bytes |
| Drop the pages of the oldest files, ahead of time | Each drop can lose a direct read into them |

| Still open | Why |
|---|---|
| A user's store through a mapping can't be written back, and that loss makes the mount read-only | A write-back names no user. Any program that has the file mapped may have read the store, and its next change may mean "done". So confining the loss would let that be saved without its parts. What can be done is to remove each way in which a user has a write-back refused |
| Each call that waits can take one of the daemon's threads | It may block in the kernel until another has run |

`deputy run` gives each job a mount of its own, which confines both.
The first has since been [confined to the users of that file](../../decisions/rights/losses-of-some-users.md).
