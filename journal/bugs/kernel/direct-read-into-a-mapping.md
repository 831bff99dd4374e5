# A direct read into a shared mapping is lost (nearly closed)

**How it showed.** Found while testing the clients, with no fault. A program read a file with `O_DIRECT` into a mapping of another, and synced. Up to 111 pages of 4,096 were lost if a second process wrote to another page and called `fstat`,
and up to 1,512 if another mount called `chmod`. Every call succeeded. Any descriptor that bypasses the page cache will do as the source.

**Cause.** Such a read takes hold of its pages, and fills them later. A drop removes a page even then, so the bytes land in one that is never written back. Neither judge has such reads.

**The mount's own writes: mended.** All of a file's pages were dropped at the first getattr after any write. Where the file may be mapped that is needless, since [its shield](mapped-page-undoes-a-write.md) has the write's own pages dropped.
That is not enough, since the kernel drops them all by itself when it takes a new mtime. So it is made to discard replies whose only news is this mount's own mtime (`kernel-cache/src/reply.rs`). A `stat` still shows that.

**Test.** `mapped_pages::a_direct_read_into_a_mapping_outlasts_its_mounts_write_to_another_page`.

**A bug that the fix brought,** found while another was traced. A reply that showed the size of an append was discarded too, so a program that mapped what `fstat` had just shown could get `SIGBUS` or zeros.
Now none is after a write that makes the file longer, which therefore still drops all pages. Test: `a_getattr_that_shows_the_size_of_this_mounts_append_is_not_discarded`.

**Cost.** Once a file that is open with `O_RDWR` has been written, each getattr and lookup of it takes one more notification, and the kernel asks again for its ACL. It keeps its pages, though.

**That left:** any change by another mount, the end of a lease, a truncation, and a write to those very pages. Buffers that are registered with io_uring should fare the same; that was not run.
By reading, so does a `syncfs` that [drops a file's pages](syncfs-breaks-a-lease.md) because it has a lease, or the mount is covered.

**Attempts that failed.** The first two were built into the mount, and run on Linux 7.3 against the failing case: ten trials beside another mount's `chmod`s. As it is, each trial lost 17 to 1,083 pages of 4,096.

| Attempt | What came of it |
|---|---|
| Purge no file that may be mapped for writing | No page was lost, and the test passed. But mappings and `sendfile` then gave old bytes after another mount's write, and three tests of `copies::` failed |
| Have each drop wait, for up to 0.4 s, until the file's opener sleeps outside a read | Nine trials still lost 39 to 1,251 pages, and the test failed as before. Nothing keeps a next read from beginning, and a slow one outlasts any wait that a recall allows |
| Find the held pages: `MADV_PAGEOUT` on the mapping, then `POSIX_FADV_DONTNEED`, then `mincore`. Tried by a program on its own mapping, with a pipe as the holder | Of 64 pages only the held one stayed, and one that was locked with `mlock`, 5 times in 5. So held pages can be found, but not told from locked ones. The mount would have to do this in each process that maps the file, and could then only keep a page that goes stale, or declare a loss that may be none |

These were thought through, and not built:

- Keeping the pages through a `chmod`. They must go before the last right does, since the mount hears of no write after that. It would take a right on the contents alone, and the other cases would stay.
- Skipping the pages that are held. FUSE has no such drop, and no request tells the mount which they are: the read may be from another file system.
- Putting new bytes into the pages with `FUSE_NOTIFY_STORE`. A mapping would show old ones until then, and the kernel drops the pages anyway when it takes the other mount's size or mtime.

[Passthrough to a hidden node](../../decisions/kernel/hidden-node.md) mends it from Linux 6.9 on, but has regressions of its own, and is not merged.

**Mended for most cases, from Linux 6.16 on.** The mount [holds the pages that it has written back](../../decisions/kernel/held-pages.md), and saves what lands in them. That entry has the cost and what is left. Tests: `late_reads::`.

## What 73338cdf did

That unreleased commit met the same problem apart, and wrote what follows. Where its cure differs from the one above, [the merge](../../decisions/operating/merging-the-unreleased-work.md) left it out.

### A write-back waits for the read

[The mount's own reads](../../decisions/kernel/only-mappings-use-pages.md#reads-into-mappings) were mended next. For the others there is one event that the daemon can't miss. To take hold of a page for writing is a write fault, which makes it dirty, and no dirty page is dropped before the daemon has answered its write-back.
So that write-back looks at the threads of the processes that have faulted on the file. If one is in a direct read into those pages, it waits for that, and then reads the pages again through a descriptor of the daemon's own, since the request's copy is old by then.
It does not matter who drops the page, or why. Nobody can take hold of it meanwhile, because `fuse_page_mkwrite` waits for the write-back.

A thread that waits for a page is not waited for, unless a fill is under way: it has either filled the page and wants to mark it dirty, or has yet to get it.
Nor is one that the kernel throttles until pages are written back. On Linux 6.12 that circle made tests of 20 s take 80 and 156.
Each fill and each write-back of a file that is open with `O_RDWR` now costs a look at `/proc`, the latter for every thread.

### No rule keeps the pages from being dropped

That left asynchronous reads, all reads on a mount without `CAP_SYS_PTRACE`, and pages that were written back while their read was still taking hold of others, as Linux 6.12 does with 2 GB after 30 pages.
We looked for one rule that would end them all. Lines are those of Linux 6.12.124.

| The kernel drops pages by itself | Request before it |
|---|---|
| All, at each `mmap` of a direct descriptor: `fuse_file_mmap`, `fs/fuse/file.c:2647` | None |
| Those of a direct `write`: `fuse_direct_io`, `file.c:1623` and `1687` | None for the first |
| All, at each change of size by `truncate`, on cached descriptors too: `fuse_do_setattr`, `dir.c:2067` | The setattr |

Each ends in `invalidate_complete_folio2` (`mm/truncate.c`), which looks at the dirty bit and not at the references. `fuse_page_mkwrite` sends no request, so nothing tells a pin from a store.

| Rule | Why not |
|---|---|
| The mount drops nothing while a file is mapped for writing, and uses `FUSE_NOTIFY_STORE` | The three drops above stay |
| Cached `O_RDWR` descriptors | The third stays, and so does the first through any `O_RDONLY` descriptor. The dozen bugs of cached writes are back |
| Ask the kernel whether a page is held: `POSIX_FADV_DONTNEED`, or a migration by `mbind` | Both need the page clean or unlocked. A drop has it locked from before its write-back until it has gone |
| `FOPEN_PASSTHROUGH` for mappings alone, to a cached twin of the inode on a second connection | This one would be complete, since the kernel's drops miss the twin. But the mode is the inode's (`iomode.c`), and `mmap` is not announced. So every `open` that can read, in a claimed tree too, would open and release the twin as well. It needs Linux 6.9, so all of today's code for pages would stay. Not built |
| A BPF program on `mm_filemap_delete_from_page_cache` that looks at the pin count | It runs for every page that the machine drops, and can't tell a read into a page from a write out of it. Not built |
| Refuse writable mappings to processes with an io_uring | Node.js has one in every process |

### Keeping the page

So the drop stays, and the mount holds on to the page. `splice` from a cached descriptor puts the page itself into a pipe, even while a drop has it locked, and `tee` reads it again later.
What has changed since its write-back is saved before any read, fill or sync of those bytes, but for what a call has written or cut meanwhile (`kept_pages.rs`). That needs no sight of the read's end, and works in a claimed tree too.

If the page has been filled again first, a load may have seen old bytes, so a change is then a loud loss. Read-ahead would make that the usual outcome, so it is refused over kept pages.

At first it was not done for every write-back. It takes a descriptor of the daemon's, which breaks a lease. Before Linux 6.16 a page can be dropped while its copy is being written back, as by any `munmap` and `mmap` in turn, and the mount must then choose between a false loss and a hole.
And each sync would read up to 128 MiB again. So it takes a sign: a thread that was seen in such a read, or an `O_DIRECT` descriptor beside an io_uring or an AIO context. The price for all others is one more search of `/proc`, through the descriptors, at each write-back.

The wait stays too. It saves a read whose pages another program uses meanwhile, where keeping could only be loud.

**A wrong step.** The first version hung in `fsync`. It took turns with the mutex of `futures`, which wakes a waiter under its own lock, and the mount polls a task from inside its waker.

**Tests.** `mapped_pages::an_asynchronous_direct_read…` (four) and `a_hidden_direct_read…`. The two that failed on 6.12 if it wrote back early now ask there that the bytes are saved or the loss is loud.

### A test that raced

`…dropped_and_used_again_is_a_loud_loss` once saw its `fsync` succeed. That was no silent loss. `SIGSTOP` stops a process only when the thread that takes it has run, and the source's daemon had served the whole read by then.
With that thread at idle priority on a busy core it failed once in 40 runs, and both mounts had the right bytes. The test now waits for the stop, and passed 108 such runs of 108.

### Keeping with no sign

On 6.12 two tests still lost an ordinary read silently, in 2 runs of 28. One lost the first 30 pages. We had suspected the temporary copy, but a log of each look showed something simpler.
The kernel throttles the reader while it is still taking hold of its pages, and writes the first ones back. If the mount looks while that thread is *awake*, `/proc` shows nothing of its call. So there was no sign, nothing was kept, and the clean pages were later dropped with no request.
Any kernel can do that. 6.12 only starts its write-back sooner.

| Rule | |
|---|---|
| Wait until each thread sleeps, or has run for 20 ms | A drop writes each page back by itself, so one busy thread would cost 20 ms a page. Not built |
| Take an awake thread for a sign | Nearly every program has one, at random. It misses a closed source, and a child after `fork`. Not built |
| Refuse writable mappings before 6.16 | SQLite must work there, and newer kernels have the same hole |
| **Keep every page, and let a sign decide only for how long** | Chosen |

With no sign a page is let go after eight comparisons, or each sync would read all that earlier ones had saved. The mount looks for a sign once more before that. Such pages have 32 MiB of their own, so that they push out no others, and read-ahead over them is allowed.
If the pages can't be reached, the mount looks a second time, since the reader may be asleep by then.

**Cost.** The daemon's processor time in seconds, for three runs each of a test build on Linux 7.3, on an overloaded machine. The old build had a line of logging in each look. Programs that store through no mapping pay nothing.

| | Before | After |
|---|---|---|
| Store 128 MiB, and `msync` | 0.60 to 0.63 | 2.06 to 2.16 |
| 300 times: store to 10 random pages of 16 MiB, and `msync` | 1.08 to 1.16 | 2.51 to 2.79 |
| 1,000 times: map a page, store, unmap | 0.70 to 0.72 | 1.73 to 2.32 |

A write-back that makes room may also have to save another file's page first, and so wait for that file's shard.

**Wrong steps.**

- A thread that woke during a look at its read counted as a sign. Any reader of the mount's own files could do that, and every old copy of a busy page then stayed to be compared.
- A random workload got false losses. A read from this mount is written through, and its pages are dropped. That drop now kept them, and the kernel filled them after they had been replaced. Those bytes are now marked as overwritten after the drop too: `reads_into_a_mapping_that_another_process_loads_from_are_no_loss`.
- Write-backs that ran together mixed their pages in the same pipes, and one kept page holds its whole pipe. Each now has a pipe to itself while it fills that.
- By reading: a write-back in a claimed tree can begin within a page, and what was kept of it then straddled two.

**Tests.** `mapped_pages::an_asynchronous_direct_read_that_shows_no_sign…`. The simulator has no such pages: there each attempt to keep one fails.

### What is left

Nothing says when a reference may go, and memory is finite. So these are still silent:

- An asynchronous read that outlasts 128 MiB of later write-backs.
- A read with no sign that outlasts eight comparisons or 32 MiB. It has none if its process has closed the source, or has had no page of the file filled, as a child after `fork`.
- A read with no sign whose pages can't be reached. Before 6.16 that includes one whose thread is awake at both looks, or has ended by then, if the page is dropped while its copy is on its way. Any `munmap` and `mmap` in turn look the same, so that can't be called a loss.
- Without `CAP_SYS_PTRACE` every process is a suspect, so there a page that can't be reached is no loss, or each old kernel would have false ones.
