# An append of many pieces was torn, and returned its full count

Found when [sizes came to be announced](../../decisions/kernel/announcing-sizes.md#appends-of-many-pieces), and listed as a limit. A tester of the limits put it back among the bugs.

**How it showed.** Two mounts appended records of 1,024 pieces, by flag or with hidden calls. One in 400 had the other's bytes in its middle, and far more beside a `stat`.

**Cause.** Only the kernel's size tells a later part from a new append: it reaches a write's end when the call ends. But a `stat`, a lookup or the mount's own round could give the kernel that very size earlier.
And the `close` of any descriptor of the file, or a failed look at the size, made the mount forget the last write.

**Fix** (`filesystem/src/requests/vectors/tails.rs`). The kernel is not given the size at which a write ends, until it is known whether that call goes on. A getattr waits, and the replies to lookups and rounds are discarded.
It is known when the kernel's size has risen, when the next part comes, or when the thread sleeps 0.2 s after its answer with the size unraised. A call that is seen to have few pieces holds nobody up while it is served.

| Not built | Why |
|---|---|
| Refuse in every doubt | Plain hidden appends would get `EBUSY` beside any `stat` |
| Queue a thread for the inode's lock, and see whether it was woken | Only the first waiter is woken, so a second local writer hides the call's end |
| Watch for `IN_MODIFY`, which ends each call | It names no thread, `io_submit` sends none, and each mount would need one of root's 128 instances |
| Count the thread's calls in `/proc/TID/io` | That leaves out just the hidden ones |

**Beside pages** that sign is lost. A fill of the last page must raise the size at once, since the write may be waiting for that page. And a thread that sleeps after its answer may only be waiting to drop one.
There the second row was built after all, with what it lacked. The thread that queues, the *witness*, has real-time priority. For such a waiter the kernel at once reserves the lock for the head of the queue (`rwsem_try_write_lock`, in 6.1 and 6.12), so the writer's next call can't take it back.
A write that follows while the witness is in the same sleep is therefore a later part. Any other request under that lock ends the doubt too.

`write_bytes` in `/proc/TID/io` would have been simpler: in 6.12 it rises once for each call, hidden or not. But reading it takes the very right whose lack hides calls.

**At first it stayed open** on a mount that may not use real-time priority, which takes `CAP_SYS_NICE`. There a hidden write was let through, since it is nearly always a plain append. A witness with ordinary priority was tried: with three appenders on each of two mounts, 2 of 489 plain appends got `EBUSY`.
By reading, a plain one could get `EBUSY` if two waiters that send no request are ahead of the witness, and the writer takes the lock between them. None of 1,140 did, with 230 witnesses. Under the same load 30 runs of bytes were torn among 91 appends of 600 pieces before, and none among 103 after.

**Now that witness is used there,** and a failed look counts as a later part too. An ordinary witness errs only one way: the writer's next call can pass it, and is taken for a later part. So the price is a rare `EBUSY` with no effect, in place of a torn record with a full count.
A call is now either seen to have few pieces or not, which removed a third state.

**Tests.** In `vectors`: the three `…_of_a_thousand_pieces_that_race…`, whose mounts go in rounds and must have taken turns, and the `a_hidden_append_is_not_split_though…`.
`a_hidden_append_beside_a_mapping_is_not_split_on_a_mount_without_real_time_priority` is for that mount.

**Cost.** A `stat` of a file waits for a hidden write of 256 bytes to 128 KiB at its end on the same mount, also while that waits to be saved. After any such write, hidden or not, it waits until the writer has run.
A fill that needs a witness waits about a millisecond for it.
