# The kernel copies from old pages

What this entry leaves open about old ends and split appends was taken up in [announcing a new size](../../decisions/kernel/announcing-sizes.md).

**How it showed.** With a descriptor that was open before another mount's write, `copy_file_range` copied the old bytes, and so did `sendfile`.

**Cause.** The kernel asks for attributes before a `read`, and that is where the mount has old pages dropped. Before these calls it does not. It offers `copy_file_range` to the mount, but after one `ENOSYS` never again.

**Fix.** The mount takes that request, puts the kernel right about the source as for a `read`, and answers `EOPNOTSUPP`. The kernel then copies from fresh pages.

That brought a hang. The kernel takes no size for a file that a copy extends, so two copies each way between two files each waited for the other's answer, and so did every `stat` of them.
A source that is also a waiting copy's target now only has its pages dropped.

**Tests.** `copies`. Each test of `copy_file_range` failed without its part of the fix.

**Cost.** One request for each `copy_file_range`.

## Mappings, `sendfile` and `splice`

**Cause.** They send no request for a page that is cached, so no gate stops them. Neither judge used a page without a getattr.

**Fix.** A page no longer outlasts its right. Before the last right on an open file goes, the mount *purges* the file (`client/src/recall/purges.rs`, `filesystem/src/purges.rs`).

- From then until the right has gone, a request that would fill pages waits. The kernel has locked those pages, so the drop goes around them, and starts again around each that comes.
- A write may or may not have its last page locked. That page gets a drop of its own, which is waited for until it is seen to sleep. So does a dirty page, if the right to write has gone already.
- The recall waits for at most half of the lease that is left. No deadline comes before the lease's end, so a drop that blocks evicts nobody.
- A mount that is cut off purges when its lease ends. So does one that hears of a forfeit or an eviction.

Dirty pages are now written back ahead of the other mount's write if this mount still has the right to, where they used to be a loss.

**Tests.** `copies::a_mapping_and_sendfile_show…` and the two after it, and `recall::tests`. The simulator's programs now use cached pages with no request, and seeds fail without `PurgePages`.

**Cost.**

- A handover of an open file with pages takes a drop, and about 3 ms more if a write is in its way. Its pages are read again, even if only its mode was changed.
- While the recall then waits for the store, so does a read of that file that needs a page.
- An outage that outlasts the lease takes the pages of open files, and their mappings then wait for its end. Each file with stores keeps a thread waiting meanwhile.
- If the mount is evicted and stays away until a removed file has been freed, a mapping of that file gets `SIGBUS` for a page that has gone. For a library that was removed while the mount was away, that is every page.
  `a_mapped_library_outlives_its_name_while_its_mount_is_evicted_and_away` is expected to fail. Keeping the pages would show old bytes if the file was written, and [the file can't be kept](../rights/open-file-ends-with-an-eviction.md).
- When stores are lost to another mount's write, their page has gone too. So the next use of it is `SIGBUS`, where it used to work until `msync` gave `EIO`.

**What the purge broke, and what it missed.**

- *Programs died.* After an eviction that lost nothing, a running program whose file had been replaced got `SIGBUS`. Now a file that is only being run is never purged, since it must keep its bytes anyway.
  Nor does a lapse purge a file that is known to be removed, unless another mount writes it. Test: `a_program_keeps_its_pages…`.
- *A healthy mount was evicted,* after a lapse with 4,000 mapped files. The end of each purge woke all the others, on the thread that renews the lease. Each file now has its own waiters. No test in `make test` shows that, since it is a matter of time.
- *The mount's own writes.* Linux 6.1 leaves the pages that a write has bypassed, and they were dropped only if they might take stores. Now they are whenever the file is open for reading, which costs each such write a drop.
  Test: `mapped_pages::a_mapping_that_only_reads…`.
- *On 6.1 the drop does not wait for a write-back that had begun before it,* since that page counts as clean. If the other mount then writes to the same page, the stores are lost, and loudly, as before the purge. With `sync_file_range` just ahead of the write, that was 2 rounds in 60.

**Still open: a drop that is too late.** The daemon may be stopped, or starved. Or a page stays locked for longer than the recall may wait, by a starved thread or a slow fetch, and the drop has yet to reach the rest.
`a_mapping_on_a_stopped_mount_does_not_show…` is expected to fail. [No daemon can cure it](../../decisions/testing/kernel-verdicts.md#what-the-kernels-source-allows): the writer would have to wait without limit.

**Still open: the old end.** `filemap_fault`, `filemap_splice_read`, `generic_copy_file_checks` and, for an asynchronous read, `fuse_direct_IO` compare the offset with the cached size, and at or past it send nothing.
That size can be set only before the right goes, when the new one does not exist. So it is either too small for some write, or too large. `copies_go_on_from_the_old_end…` and `an_asynchronous_read_finds…` are expected to fail.

- **Too large was tried,** on a toy file system under Linux 7.3: a size of 1 GiB at the handover, which the next short read puts right. Alone, `sendfile` from the old end then got the three new bytes.
  But the kernel discards a short read's size if the inode has been invalidated or described meanwhile. It then sent two new bytes and 62 zeros that were never in the file. A plain `read` that is under way at the handover
  would get such zeros too, since it looks at the size after it has its page. And appends and write-backs go by that size. A short copy is the lesser harm.
- Descriptors that bypass the page cache refuse shared mappings, and the flag that allows those would end the only way to refuse one (see [open-modes.md](../../decisions/kernel/open-modes.md)). They would not help an asynchronous read, or `copy_file_range`.
  Nor, from Linux 6.5 until lately, `sendfile`, which used the page cache for them too.
