# A test of mapped pages stopped itself

**How it showed.** In one `make test`, `a_store_beside_a_write_is_no_loss_while_another_thread_has_their_page_locked` hung on Linux 6.12. When its cluster was taken down after 1,700 s, it died of `SIGBUS`.

**Cause.** The test was at fault. It sets FUSE's `max_background` to 0, which holds back read-ahead and write-backs, and starts a write, a thread that maps the file, and a program that stores. Sleeps of 200 ms were to order them.
If the program is ahead of the thread, its fault locks the page and waits for room in the queue. The thread's `mmap` drops the file's pages, so it waits for that lock, and it holds the address space's lock meanwhile.
The test's main thread is the only one that can raise the limit. If it then runs code that the guest has yet to read from the host, its page fault needs the address space's lock too.

**Evidence.** With the thread 50 to 150 ms late and a cold page cache, 4 runs of 4 hung and ended in `SIGBUS`. The main thread was in `lock_mm_and_find_vma`, and the other in `fuse_file_mmap`. With a warm cache, the one run that got into that order went on.
With each party in a process of its own, all 24 orders of the three and the servers' return ended with the right bytes on Linux 6.12, and so did 25 orders with random gaps. So the mount does not hang there.

**A wrong guess** was that `mmap` waits for a write-back after a late write. It does on Linux 7.3, but three such delays gave no hang on 6.12.

**Fix.** Each party is a process, and begins only when the one before it waits in the kernel or has ended. The test runs all six orders, and its sibling both of its two.
The stacks also showed that the write was never under way: the test's own fault had brought the right to write back. A read on the other mount now takes it.

**Rule.** A thread of a test must not call `mmap` or `munmap` on a file whose pages wait for that test.

## Other tests that depended on speed, found by reading

| Test | What a slow machine could do | Cure |
|---|---|---|
| `a_pause_of_all_servers_longer…` | If 0.65 s passed between the pause and its write, the lease was over, and the write waited for servers that only the same thread could resume | Another thread writes |
| `a_create_that_reached_paused_servers…` | The same, after 1.1 s | Its lease is three times as long |
| Three tests in `moves` that keep a call stuck behind a paused mount | That mount was evicted after 2.2 s, and the call ended | No timeouts |
| `sizes`, which pauses a mount many times | The same eviction | No timeouts, and each call begins when the other waits |
| `order` | A stall of 1.3 s evicted a mount | A recall timeout of 10 s. The wait that must evict nobody grows with it |
| `a_file_that_is_renamed_over…`, `a_directory_that_is_moved_away…` | Any page fault passed for the one that holds the lock, even one in the test's own code | They look for the call in the stack |
| The two expected failures of `munmap` on old kernels | They stored first and lowered the limit afterwards. A write-back in between made the known issue seem gone. On Linux 6.12, 15 of 40 stores were written back within 0.3 s, unasked | The limit is lowered first |
| Killed writes in `mapped_pages`, split appends in `vectors` | A sleep ended before the other party had got there | They wait for its stack |

## A whole job took 1,592 s on Linux 6.1

That was 108 s short of the end of its cluster. A profile in the guest is flat, and `tar` makes about 35 files a second.
The kernel asks the mount about every name in a path, which is up to nine deep there, and an emulated machine takes about 0.6 ms for a request. Emulating `Nehalem`, or `max` without five-level paging and fast strings, was no faster.

The job waits for 4 round trips whether it has 1,000 files or 10,000. So the guest's has 1,000, and the machine's own still has 10,000.

`scripts/test-old-kernel` now prints all threads' stacks for a test that has hung.
