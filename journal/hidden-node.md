# Mapped pages on a hidden node

**This was built apart, and is not in the product.** It is on the branch `hidden`, at 27dac0fa, with the tests that are named here.
It mends the loss: a tester lost none of the reads of which the product lost 3 in 31. But that tester also found seven regressions, and [some remain](#what-is-left). Three of those take only plain use or an eviction: old bytes from `sendfile` after a store, old bytes on a mount that is cut off, and a loss though all was saved.

Not tried: to choose passthrough for each inode, only when its first opener can store. Files that are only read, or only written, would then keep today's path and today's cost.

## The problem

[A direct read into a shared mapping](bug-direct-read-into-a-mapping.md) takes hold of its pages and fills them later. If one is dropped meanwhile, the bytes are lost and every call succeeds. No request tells of the read, which may be from another file system.
With [direct descriptors](only-mappings-use-pages.md) the kernel drops pages unasked: at each `mmap`, `write` and truncation. The daemon added its own drops, at recalls and at the end of a lease.

The rule that was wanted: **pages that can take stores are dropped only as a declared loss.**

## The options

A toy daemon held a direct read back during one event. Losses in five tries, on Linux 7.3:

| Design | Other `mmap` | `write` to that page | Grow | Shrink |
|---|---|---|---|---|
| Direct | 5 | 5 | 5 | 5 |
| Cached | 0 | 0 | 5 | 5 |
| Cached, size raised first | 0 | 0 | 0 | 5 |
| Passthrough to a local file, which must be filled at `open` | 0 | 0 | 0 | 0 |
| Passthrough to a cached node of a second connection | 0 | 0 | 0 | 0 |

We took the last. With `FOPEN_DIRECT_IO | FOPEN_PASSTHROUGH`, `read` and `write` come as before, and only `mmap` goes to the *hidden node*. It takes Linux 6.9.

## What the kernel does

From the source of 6.12, and a second toy on 7.3.

| Fact | So |
|---|---|
| While one descriptor of an inode passes through, any other `open` that does not gets `EIO` | All do, even `O_WRONLY` ones and programs |
| A mapping keeps only the hidden file open. The visible one is released at `close` | A descriptor ends when both are. Locks wait for the hidden connection's queue |
| `msync` and `munmap` go to the hidden node; `fsync`, `close`, `read` and `syncfs` to the visible one | For those the daemon has the stores written back first |
| A fault looks at the hidden node's size, with no request | See below |
| A failed read ahead is made again page by page, and only that gives `SIGBUS` | A fill can be refused for reaching beyond the end |
| The hidden file is opened with the caller's flags, and one over 2 GiB needs `O_LARGEFILE` | For a caller without that, the node is 2 GiB long until its file outgrows it |
| A cached `write` changes the page, waits for its write-backs, and then sends those bytes as they are | That is the patch, and its request is the moment from which write-backs count again |
| 7.3 splices from the visible node's pages. Debian's 6.12 copies through a direct read | See what is left |
| File systems stack two deep, and passthrough takes one level | One overlay fits on a mount, and no second on that |

## The design

**The hidden node has no end.** The first plan gave it the file's size. That would have brought along all the races of sizes and cuts, and a system call for each append.
Instead it is 2^63 - 1 bytes long, and the daemon refuses to fill a page beyond the file's end. Nothing crops or cuts a page, and a node that was never mapped can serve the next file as it is.

**This mount's changes are patched in.** `FUSE_NOTIFY_STORE` could put the bytes there, but gives no order with write-backs on their way. A `pwrite` to the hidden node does. Whole pages that are cut off or punched are dropped, as on ext4.

**Pages are kept** while the file is reserved under a lease, or once any of them has been written back. When the lease ends, the others go, unless stores are waiting. A read makes its page dirty when it takes hold, so before any other drop the daemon asks for write-backs.
After an eviction it reserves the file again. If that is refused, or another mount has changed a kept page, it declares a loss and drops them. Readers' pages that were kept go before the reservation does.

**The gap between that decision and the drop** can't be closed, since no request comes with a store. But the page is then written back as it goes. To declare a loss for that would punish plain stores, which are saved.
So the daemon splices the page into a pipe, and each sync compares it with what was written back. Only a read can have changed it.

## Wrong guesses

- That the hidden connection could do without `open` requests. Its releases are the only sign that a mapping has ended.
- That pages could be patched with another mount's bytes after an eviction, with no loss. A store between the fetch and the patch would be overwritten in silence.
- That the main thread may wait for the hidden connection as the mount leaves. A daemon that was killed just then never died, since its guardians wait for that thread.
- That a lock can keep its owner's token while only a mapping is left. A tester of mappings found two holders of one `flock`: the token stands for an address, which the next `open` gets.
- That one `statfs` comes behind all that the kernel has queued. With 2,000 releases, half were still held back.

## Tests

`hidden_nodes::`. The same read is lost on a mount without passthrough, in `mapped_pages::a_direct_read_from_elsewhere_into_a_mapping_outlasts_another_mmap_of_that_file`.
No kernel in `make test` has writable mappings and lacks passthrough, so a seccomp filter refuses it to the tests of that path.

## What it costs

Each `open` takes a second request, which another thread answers, and each mount has a second guardian. The last read-ahead window of a mapped file is filled page by page.
Microseconds for one call: the median of 1,500, and then of three alternating runs, on four cores of a machine at a load of 90. That load slows each handover between threads. A quiet machine, the farm and one job's time are yet to be measured.

| | Before | After |
|---|---|---|
| Create, write 9 KB, close | 110 | 296 |
| Open, read, close | 69 | 219 |
| Open, map and load three pages, close | 135 | 1,106 |
| `pread` of a page that is mapped for stores | 99 | 139 |
| `pwrite` to it, and a load | 151 | 371 |

These are rough. An earlier series, against an older build, had 444 and 560 for the first row, and 434 and 1,091 for the third.

## What is left

- Mounts without passthrough keep the old path, and the bug.
- On 7.3, `sendfile` and `splice` can miss a store that is not yet written back, for some 5 ms after an earlier one of that page. A loop of the two got old bytes 498 times of 500. A cached page is used with no request, and one that is being filled can't be dropped.
- A mount that is cut off keeps the pages that it has stored to, and all of a file with new stores, so loads can give old bytes. That ends in a declared loss, even if every store was saved and no read was under way.
  Left to try: drop those too, and watch them as in the gap. That takes a hash of each page as it was written back, and keeps them all in memory until the file is closed.
- Passthrough forbids `FOPEN_KEEP_CACHE`, so each `open` drops the visible node's pages. It waits for any that `sendfile` or `posix_fadvise` is reading, and no signal ends that.
- `MADV_REMOVE` is refused. It was served for a while, but takes only the hidden inode's lock: in 472 of 1,870 races a write's patch landed after the hole.
- The kernel no longer counts a closed, mapped descriptor as a writer, so that mount can run the file or take a lease meanwhile, and `IN_CLOSE_WRITE` comes before its stores.
- A private page that has been stored to outlasts a truncation. Only a smaller size of the hidden node would remove it.
- Before 6.16 a page is written back from a copy, and may be gone before the daemon can take hold of it. A first store and its `msync` that both fall into the gap are then a needless loss. That was read, not seen.
- A drop that is under way can meet a page that was reclaimed or dropped, filled anew and then taken hold of, all before it gets there. That page is not watched. That too was read, not seen.
- The simulator's kernel has no passthrough, so only real mounts test this path.
