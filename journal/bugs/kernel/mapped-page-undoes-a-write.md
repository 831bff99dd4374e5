# L2: a mapped page undoes a write

**How it showed.** One mount, no fault. One process stores to a page through a shared mapping, and another writes other bytes of that page. Up to a third of the
synced writes were gone afterwards. A punched hole was filled again in the same way.

**Cause.** The kernel writes a page back whole, and the page can lack the write's bytes. A write through `O_WRONLY` bypasses the page, which is read again just before the mount has the write.
A write through `O_RDWR` is copied into the page, but a `stat` can have that page dropped, and a fault read it again, before the request arrives.
The core guarded only against other mounts' writes. The simulator's kernel has no stores through mappings, and the checker maps nothing, so neither judge could see it.

**Fix.** `filesystem/src/shields.rs`. A change and the write-backs of its bytes take turns. After the change, write-backs leave its bytes out until the mount has had those pages dropped, and only then does it return.
A write through the cache needs that only if one of its pages has been read since the previous write.
At first the shield ended with the drop, and the tests still lost writes on Linux 6.1. That kernel sends a copy of a page, and drops the page without waiting for the copy. It does wait before it reads the page again, so the shield lasts until then.

One case is left to a guess. A write into part of a page that the kernel lacked holds that page's lock until it is answered, and nothing in the request says so. The drop would wait for ever. So the write returns once the drop has slept for ten
milliseconds with nothing else to wait for. A page that was locked in that way is read before it is mapped. So a write-back with no such read shows a wrong guess, and if it would change the write's bytes it is refused, which is a loss. Nothing is undone silently.

At first that guess covered all of a write's pages. With a starved daemon, the drop slept over the first page's write-back, the write returned, and its own caller's store to a later page was refused.
Only the last page can be locked, and only if the write fills part of it, so the others are now dropped first and waited for.
The last page's own write-back could be slow too. A drop that waits for one has the page's lock, and the mount now reads that from the thread's kernel stack (`a_store_to_the_last_page_of_a_write_under_way_is_no_loss`).
What remains takes a third thread that keeps that lock for 10 ms, or a kernel that shows no stacks. `nor_is_it_one_while_another_thread_has_that_page_locked` is expected to fail:
there a store waits, with the lock, for a write-back that has yet to reach the mount. Nothing in `/proc` names a lock's holder. Only a look at the page would end the guess (see below).
On a starved guest with Linux 6.1 that test once met no loss, for a cause that was not found. It now makes five tries, each of which must keep the store, and a `syncfs` that succeeds must agree with `deputy loss`.

**Tests.** `mapped_pages` (the three that race failed within a second or two without the fix, and the one with a slow page fails without the paragraph above), and the unit tests in `shields.rs`.

**Cost.** While a file is open with `O_RDWR`, such writes wait for one or two notifications, and their pages are read again. One that holds its page's lock takes 10 ms.

**Not built.**

- *Write back only the bytes that differ from what the kernel was given.* The mount can't tell whether a write was copied into the page that the kernel has now. So a store that puts the old value back would be lost.
- *Ask whether the page is there, with `mincore`.* Unmapping waits for write-backs with the daemon's address space locked.
- *Look at the page, with `FUSE_NOTIFY_RETRIEVE`.* That needs no lock, and would end the guess. fuser does not pass the answer on.
