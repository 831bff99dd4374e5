# L11: an append by flag overwrites another mount's

What this entry leaves open about old ends and split appends was taken up in [announcing a new size](../../decisions/kernel/announcing-sizes.md).

**How it showed.** `pwritev2(RWF_APPEND)` wrote at the size that its kernel last knew, over bytes that another mount had appended and synced. Likewise `RWF_NOAPPEND` on a descriptor with `O_APPEND` appended.

**Cause.** The request has the descriptor's flags, and not the call's. Neither judge makes such calls.

**Fix.** At the true end of the file the flag makes no difference. So each write is first tried on the condition that it lands there (`Position::IfEnd`), which never waits for a right. If that fails, the mount reads the
caller's system call from `/proc` (`mount/src/shell/system_call.rs`), and writes at the end or at the offset.

**Tests.** `append_flags`. Three of them failed without the fix.

**Cost.** One read of `/proc` for each write that is not at the end of its file, or that has to wait for its right. If the caller has yet to go to sleep, the write waits for that.

## Flags that can't be read

Those of io_uring are in a queue in the program's memory, which it may reuse, and nothing ties a request to its entry. Nor can `pwritev2`'s be read without the right to look into `/proc`. Such appends still overwrote.

**Fix.** An append begins at a size that the kernel has had, and the mount keeps those (`kernel-cache/src/ends.rs`). A write with hidden flags that begins at one is made only if it covers no bytes (`Position::IfVacant`), or
no other mount can have written them. Otherwise it gets `ESTALE`, and the kernel is given the true size. A worker that fills its part of a file below another mount's part writes into a hole, and is not refused.
A worker thread of io_uring shows the system call of the thread that made it, and is no longer believed.

**Tests.** `an_asynchronous_append_by_flag_does_not_overwrite_another_mounts` failed without the fix. The test after it guards against refusing too much.

**The fix broke SQLite** on a mount without `CAP_SYS_PTRACE`, where all calls are hidden: with writers on two mounts it gave "disk I/O error", and `ftruncate` gave `ESTALE`. But a thread can't be in a write while it waits for a getattr.
So sizes from before its last one no longer count for that thread. `a_thread_that_has_seen_the_new_size_may_write_or_cut_at_the_old_though_its_calls_are_hidden` failed without that.
Overwrites by `io_submit` and by a loop device, beside readers on both mounts, drew no refusal.

**It also refused a write long after the kernel had the new size,** if another thread had asked for that. On a page with stores [that was a loss](failed-write-spoils-a-mapped-page.md).
A write has the inode's lock from the choice of its offset to its answer. So a round that gives the kernel a new size now ends with a *fence*: the daemon takes that lock itself, and then the older sizes count for nobody.
Whoever has the lock may be waiting for the round, as `lseek` does, so then the fence is passed afterwards.
`an_asynchronous_write_overwrites_what_another_mount_has_appended` and `a_store_outlives_an_asynchronous_write_to_its_page_at_the_old_end` failed without that.

**`io_submit` does show its flags.** Without `FUSE_ASYNC_DIO` the kernel makes each write inside that call, so its entry is still in the caller's memory. Where the flag matters, the mount reads the batch.
Nothing says which entry is under way, so it believes the batch only if all its writes agree. The two tests named `a_submitted_write_…` failed without that.
Appends of 3 MB, entries in a mapping of the file itself, and four appenders on two mounts beside `stat` and `lseek` all landed at the end.

**Cost.** A round for a file that is open for writing takes about five more requests, and 3 ms more if the inode's lock is taken. A batch takes three reads for each entry, and is given up after 10 s.
A plain write with hidden flags at the old end is refused until a `stat`, `open` or `read` on its mount has brought the new size. After more than 1,024 sizes between two writes, so may be one anywhere beyond those.
`it_does_so_too_before_anybody_on_its_mount_has_asked_for_the_size` is expected to fail.

**A hidden `RWF_NOAPPEND`** appended. But an append begins at the kernel's size. So while that is not in doubt, and no older one counts, a write that begins elsewhere on a descriptor with `O_APPEND` is now made where it says.
`an_asynchronous_write_that_waives_o_append…` failed without that. A wrong guess would overwrite, so the simulator checks at each of its appends that this rule would not have taken it for one. `appends_whose_calls_are_hidden_all_stand` does so on real mounts. It costs nothing.

## Still open

For io_uring, a batch that mixes flags, and a mount without `CAP_SYS_PTRACE`. Where the old end is a hole, or the file has been cut, such an append lands there. It covers nothing, but a later write to that hole covers it.
`an_asynchronous_append_by_flag_lands_at_the_end_after_another_mounts_truncation` is expected to fail. A hidden `RWF_NOAPPEND` appends if it begins at the old end, or while the kernel is being given a new size: `so_it_does_at_the_old_end`.

Through FUSE no daemon can do better than refuse. In Linux 6.1 and 6.12, `generic_write_checks` takes the offset from the cached size with no request before it, and `fuse_write_flags` passes on only the flags for syncing.
So an append and a plain write at that size make the same request. No reply has the kernel make the call again, since `fuse_dev_do_write` takes none of the errors that restart one. Linux 7.3 behaves alike.

| Not built | Why |
|---|---|
| Read the ring | `io_prep_rw` copies an entry when it is submitted, and its slot is the program's again before another thread makes the write. A later entry there could pass for it, and a wrong "plain" overwrites saved bytes |
| Tell by the inode's lock | With `FOPEN_PARALLEL_DIRECT_WRITES` an append takes it for itself. But so does any write that goes past the cached size |
| Refuse at every old end | It would stop each job whose workers fill their parts of one file |
| Have the kernel report the flags, by BPF | It would work where tracing is allowed. The kernel takes such a program only under a licence that goes with the GPL, and it would run at each write to any FUSE file system |

**A size that no file has was tried,** by hand under Linux 7.3. If the kernel is given 2^62 before the right goes, an append does begin there, and so could be told from a plain write.
But every append's offset afterwards was then 2^62 too far, and under `RLIMIT_FSIZE` a plain `O_APPEND` got `EFBIG` on a file of four bytes. Any smaller size may be a plain write's offset. It also [makes up bytes for readers](copies-from-old-pages.md#mappings-sendfile-and-splice).
