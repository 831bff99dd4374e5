# Mapped pages on a hidden node

**This was built apart, and is not in the product.** Its code, with the tests that are named here, was on a branch that has not been kept.
It mends the loss: a tester lost none of the reads of which the product lost 3 in 31. But that tester also found seven regressions, and some remain that narrow promises. The plainest is old bytes from `sendfile` after a store.

## The problem

[A direct read into a shared mapping](../../bugs/kernel/direct-read-into-a-mapping.md) takes hold of its pages and fills them later. If one is dropped meanwhile, the bytes are lost and every call succeeds. No request tells of the read, which may be from another file system.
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

**Pages are kept** while the file is reserved under a lease, or stores to it are waiting. A read makes its page dirty when it takes hold, so before any drop the daemon asks for write-backs.
When the lease ends, pages with saved stores go under watch, as below. The daemon has a digest of each as it was last written back or patched, and keeps any that differs.
If some are kept, it reserves the file again after an eviction. If that is refused, or another mount has changed a kept page, it declares a loss and drops them. Readers' pages that were kept go before the reservation does.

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
- A mount that is cut off keeps all of a file with unsaved stores, and the saved pages that it has no room to watch: beyond 64 MiB of a file, or 256 pipes of 1 MiB in all.
  Watched pages stay in memory until their file is closed, so each end of a lease uses room up. Each sync of the file hashes them all.
- A direct read that outlasts the lease is a declared loss, even with no eviction. While stored pages were kept, it was saved.
- Passthrough forbids `FOPEN_KEEP_CACHE`, so each `open` drops the visible node's pages. It waits for any that `sendfile` or `posix_fadvise` is reading, and no signal ends that.
- `MADV_REMOVE` is refused. It was served for a while, but takes only the hidden inode's lock: in 472 of 1,870 races a write's patch landed after the hole.
- The kernel no longer counts a closed, mapped descriptor as a writer, so that mount can run the file or take a lease meanwhile, and `IN_CLOSE_WRITE` comes before its stores.
- A private page that has been stored to outlasts a truncation. Only a smaller size of the hidden node would remove it.
- Before 6.16 a page is written back from a copy, and may be gone before the daemon can take hold of it. A first store and its `msync` that both fall into the gap are then a needless loss. That was read, not seen.
- A drop that is under way can meet a page that was reclaimed or dropped, filled anew and then taken hold of, all before it gets there. That page is not watched. That too was read, not seen.
- The simulator's kernel has no passthrough, so only real mounts test this path.

## What that does to the promises

| Left | The promise that it narrows | A cure |
|---|---|---|
| Old bytes from kept pages | Faults cost only time; a reader's mapping shows every mount's writes | For room: more pipes, or letting go of pages once no read can have them. Beside unsaved stores: drop around the dirty pages. Neither was tried |
| A loss though all was saved, beyond that room | Faults cost only time; an eviction loses only what was unsaved | The same |
| A read that outlasts the lease is a loss | No call fails while servers are dead. Without passthrough that read is lost in silence | Write the watched page back, if nothing has changed those bytes since. Not tried |
| `sendfile` misses a store | `sendfile` and `splice` give fresh bytes; POSIX holds on one mount | See below |
| `open` waits behind `sendfile` | A call that waits can be killed | Only for files that don't pass through |
| `MADV_REMOVE`, private pages, closed writers | POSIX holds on one mount | None is known |
| Each `open` is slower | None | See below |

**`sendfile`.** Neither a store nor the use of a cached page sends a request, so the store has to be stopped while a copy exists. Two ways were thought of, and neither was tried.
The daemon could dirty the hidden page and hold its write-back until the copy has gone, which stalls stores for those 5 ms. Or it could drop the hidden page under watch, which makes a direct read beside a `sendfile` a loss.

**Passthrough only if a file's first opener can store** was written, and left out. Of 98 tests, 87 passed, three hung, and eight were cut short or not run.
The three set the hidden connection's `max_background` to zero, and count on a reader's release there to start it again. A reader no longer gets there. That is the likely cause, and was not checked.
It has a price: a file that is first opened only to read or to write keeps the silent loss until all have closed it, and an overwritten library gives `read` old bytes again.
