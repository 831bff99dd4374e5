# Only mappings use the page cache

## The problem

A dozen known issues had one cause. A cached `write` copies into its page before any request is sent, and any reply that brings a size cuts the pages later, with no lock. The daemon can order neither.
Shields, gaps, the last page's zeros and the watching of readers each closed one race and opened another. At 46539c7 a write just after another mount's cut was saved as zeros in 22 of 3,337 aimed tries.

## The options

| | Verdict |
|---|---|
| Direct I/O everywhere | A direct write holds no page, so the daemon can make it wait, or drop pages around it. Alone, it can't refuse a second mapper |
| One kernel owns a file's bytes, and the others ship changes to it | Two kernels each hold their inode's lock while waiting for the other, and a stopped owner blocks everybody |
| A kernel node for each version | An open descriptor can't move to a new node, so `tail -f` needs direct I/O anyway |
| Passthrough | The mode is per inode and `mmap` sends no request, so every open would need a full local copy |

We took the first, with a little of the second:

1. Every descriptor is direct, with `FUSE_DIRECT_IO_ALLOW_MMAP`.
2. Programs and large libraries are cached, and keep other mounts' writers out. Each `mmap` of a direct descriptor drops all of the file's pages.
3. A page that is filled or written back through `O_RDWR` reserves the file.
4. A write-back leaves out what was written since its page was filled.
5. A page is filled only once the kernel has the true size. A smaller one will do if it [covers the bytes](../../bugs/kernel/chmod-zeroes-a-page.md), and no descriptor can store.

## What the prototype had wrong

- It kept the reservation twice, in the core and in the server, and an eviction ended only one. Now each purge ends the server's copy, and the end of a lease purges reserved files too.
- A reader's pages outlasted the reservation with no right to cover them. So a reserved file is purged as ever while it has a descriptor that only reads.
- One flag allows both kinds of shared mapping, so a mount without `syncfs` lost the read-only ones. Its `O_RDONLY` descriptors are cached instead, and drops wait for their readers, now with no limit of time or number.
- A purge waited behind a slow fetch until the right went, and old pages stayed. Now it overtakes such a read after 100 ms, and that is made again.
- `copy_file_range` ignored `O_SYNC`, and could discard a store to its target's first or last page.

## Reads into mappings

A direct read pins its buffer's pages, and fills them later. Rule 1 makes every `read` direct, and every `mmap` a drop, which the kernel makes unasked and with no regard for pins.
Holding write-backs and retrieving the page (`FUSE_NOTIFY_RETRIEVE`) would miss a read that has pinned but not yet asked, and a page that is clean when it is dropped. To refuse such reads would break linkers.
So while a mount has any mapping that can store, it looks up each read's buffer in `/proc`, and writes the bytes to the mapped file itself. That costs a read into a mapping a write and a drop, and every other read some 50 to 80 µs: 4 KiB took 104, 62 and 141 µs beside a mapping, against 20, 15 and 85 without, in turn on 32 cores at a load of 90.
A read that the mount can't see is [fetched from the dropped page](held-pages.md).

## Wrong guesses

- That a fill could wait without limit for the size, but for two known deadlocks. A random test of two mounts hung within seconds: the `stat` that brings a size blocks on the very page, and a truncation discards every size while it waits for that page.
  A fill that can't go on must fail, which unlocks the page.
- That the kernel's retries would hide those failures. The retry locks the page again before the woken cutter runs, so on busy cores about half of the refused pages ended in an error.
  So cutters are now kept from growing old: a purge and an extending write wait for them, and a fill that has its bytes is not overtaken.
- That a `stat` sets the size before it waits for a page. Linux 7.3 waits for the last page first if the file has grown, so the fill and the `stat` waited for each other until the fill failed.
  `FUSE_NOTIFY_STORE` raises the size at once and cuts nothing, but only if it is to store a byte, which could land on a later store. So that byte is given at an address that can't be read.
- That any thread which sleeps while it files a size is about to cut. With cached reads each new size has its thread drop the pages afterwards, so a `read` at a growing end got `EIO` within seconds.
  Where nothing can store, such a thread now holds up no fill, and the pages are dropped again behind it.

## What it costs

[The semantics](../../../docs/SEMANTICS.md#mappings) list what is refused. These times are the prototype's, in seconds: the median of five alternating runs on five cores of a busy machine, with the store in memory.

| | Before | After |
|---|---|---|
| `tar x` and sync, 9,876 files | 2.30 | 2.42 (the ranges overlap) |
| `grep -r`: first; again | 1.18; 0.92 | 0.94; 0.97 |
| Write 512 MiB | 0.78 | 0.73 |
| Read it: first; again | 0.76; 0.20 | 0.40; 0.39 |
| Map 128 MiB five times | 0.80 | 1.07 |
| Load libLLVM 50 times | 1.11 | 1.10 |

## Read-ahead that fills the kernel's queue

Once a recall waited for its purge without limit, a loop of `MADV_WILLNEED` hung another mount's first write for good. The purge held 1,024 reads, and the next waited in `fuse_get_req` with its page locked, where no drop knew to go around it.

| Option | Verdict |
|---|---|
| Give the right up after a while, as before | Old bytes |
| A longer queue | It ends at 65,535, which is 512 MB of every other page |
| Let the held reads pass, and begin again | A reader that goes on wins each time. Kept for when hundreds of threads fill the queue |
| Refuse read-ahead, and leave its empty pages out of the drop | Taken. A thread's read is read-ahead if two later ones of its own have come |

Beside such a loop over 32,768 pages, writes took from 3 s to over 25 s, on a machine with a load of 100 to 190. Each gap between refused pages is a drop of its own.
Beside 700 threads the first version took over 35 s: each new read woke all held ones, and each of those searched the rest. Two runs then took at most 9 s.

## What 73338cdf did

That unreleased commit met the same problem apart, and wrote what follows. Where its cure differs from the one above, [the merge](../operating/merging-the-unreleased-work.md) left it out.

For a read from elsewhere, [the write-back waits](../../bugs/kernel/direct-read-into-a-mapping.md#a-write-back-waits-for-the-read).

### Three ways to old bytes or zeros

**A library that was overwritten during an eviction.** Its descriptor is cached, so a `read` sent no request. To purge all libraries when a lease ends would stop every program during an outage, and kill those whose library is removed meanwhile.
A loader closes its descriptor, but so does a child at `exec`, so a flush proves nothing. Now such a file is purged unless `/proc` shows no descriptor of it, and at recalls too once it keeps no writer out. That search took over 40 ms on a busy machine, so a descriptor that nobody has closed is not searched for.

**Zeros beside the mount's own truncation.** A page that was filled after the cut, and before the kernel had the new size, was padded with zeros up to the old one. It now waits for that size. And the kernel zeroes the rest of the last page under a reader, so that page is dropped before the truncation is answered.

**A purge that was given up after half a lease.** The drop needs each page's lock, and nothing else unmaps a page. To evict the holder would not take its pages either. So the recall now waits, and the holder reports that as progress.
The first try also waited for every thread that might yet cut the pages, and 3 of the simulator's first 5 seeds with mounts had a call wait over 6 s. Those threads, and the fills behind them, still get under a second.
A reserved file keeps the limit, since nobody can change it. So does one whose write-backs may be behind a truncation that waits for the same recall.
