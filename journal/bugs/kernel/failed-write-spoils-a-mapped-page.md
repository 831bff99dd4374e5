# A write that fails spoils a mapped page

**How it showed.** A store through a mapping, then a `write` to that page that fails with `ENOSPC`. On Linux 7.3 the failed write took effect. On 6.1 and 6.12 a fault through a second mapping
wiped the store out, and `msync` and `fsync` succeeded. On a page without stores, the mapping showed the bytes of the failed write.

**Cause.** The kernel copies a write into its pages before it asks. If the answer is an error, the older kernels mark those pages as not up to date, dirty or not, and the next fault reads over them
(`fuse_send_write_pages`). Until then a write-back carries the copy. Only a write that succeeded got a [shield](mapped-page-undoes-a-write.md). Neither judge stores through a mapping.

**Fix.** Whatever the error, a write through the page cache has its pages written back and dropped before it is answered. So the kernel marks pages that the file no longer has.
A last page that the write holds locked is told apart as for any write. It was not up to date, so it has no stores. The mount never answers that a write was short.

- If the write has no effect, a write-back of its bytes is refused, which is a loss. The copy may have covered a store, and nothing shows whether it did.
- If its caller is dying, or only the sync of `O_DSYNC` has failed, the write may stand. Its pages are written back whole, and nothing is lost.

**Tests.** In `mapped_pages`, the two named `a_write_that_fails_…` failed without the fix, on 7.3 and 6.1. `a_write_that_is_killed_on_a_page_with_stores_is_no_loss` guards against refusing too much.
The unit tests in `shields.rs` have both rules. No test has a mapping meet another error than those two, but all take the same path.
The drop comes before the later one that `DistrustFailedWrites` brings about, so that defence now has its own test in `kernel-cache`, and no seed is sought for it. A failed write-back still needs it.

**Cost.** A write through `O_RDWR` that fails waits for one or two notifications, or 10 ms. If one of its pages is dirty the mount has a loss, even where the write covered no store, and a later fault on that page gives `SIGBUS`.
A killed writer waits for the write-back of those pages, as its `close` would.

That loss needs no fault. Another mount appends; this one reads the page again and stores into it; a second thread writes at the old end with hidden flags, and gets `ESTALE`. With two mounts a user could already bring
about a loss, by storing into a stale page. On one mount none came of `RLIMIT_FSIZE`, the largest offsets, a bad buffer, set-id bits, signals, kills or `io_submit`; nor of another mount's `exec` or `unlink`.
That write is [no longer refused](append-by-flag-overwrites.md#flags-that-cant-be-read) after a `stat`, `open` or `read`. It still is if it takes the inode's lock before the fence can,
or if the size came with the answer to a change such as `chmod`. It may then be an append that began at the old size, or a plain write that has covered a store. No test wins that race. For `chmod`, `sim: and_if_only_a_chmod_has_brought_it` is expected to fail. To count that answer as a fence would not be safe: a write sends one itself to clear set-id bits, after it has chosen its offset.

**A lookup brought the new size too,** as for `O_PATH`, and no fence followed. Now the kernel is made to discard a lookup's attributes while a file that is open for writing waits for a round to give it a new size.
The write is then refused all the same, but it lies beyond the kernel's end of the file, where no store counts and no write-back goes. That costs such a lookup one notification.
`a_store_outlives_an_asynchronous_write_at_the_old_end_after_a_lookup` failed without that. So did `a_store_outlives_it_too_if_only_a_lookup_has_brought_the_new_size`, which sends the write-back itself,
since the simulator's kernel has no stores. A fence before each read of a page was not built: it needs a round, whose drop would wait for the page that is being read.

## A write that is killed before the mount has read it

The kernel takes that request back, and the mount hears nothing. On 6.1 and 6.12 its pages are marked all the same. Until the dying process had closed the file, and so had them written back, a fault read over their stores.

**Fix.** That read looks like any other of one page. But `sync_file_range` takes a page's lock only if the page is dirty, and the read has that lock. So before such a read of a file that may be mapped for writing, the mount makes that call.
If the call waits for the lock, the read is refused, which leaves the page as it is, and the call then has it written back. This is done on every kernel before 7.3, the first that is known not to need it.

**Test.** `a_store_outlives_a_write_that_is_killed_before_the_mount_reads_it`, which failed without the fix on 6.1.

**Cost.** On those kernels, six more requests for each read of a single page that is looked at, which watchers of the file see as an `open`.
A refused `read` gives `EIO`. A fault is tried twice, and gives `SIGBUS` if its second try comes before the write-back.

Stores, one-page faults, reads, writes and drops by six processes drew no refusal on 6.1 or 6.12.

### That `open` broke the reader's own lease

Found while that fix was checked. It breaks a write lease (`F_SETLEASE`), so the reader got `SIGIO`, which ends a program that has no handler. Every `open` but `O_PATH`'s does, and `sync_file_range` takes no `O_PATH`.

**Fix.** The kernel numbers its requests in turn, so one that it takes back leaves a gap (`mount/src/shell/gaps.rs`). The mount now looks only at files that have been open with `O_RDWR` ever since a gap, or since a write that failed.
Every handler counts its request; one that forgot would only make the mount look needlessly. That also ends most of the cost above.

**Test.** `a_read_of_one_page_keeps_its_readers_own_lease`, which was expected to fail on 6.1, and now has the requests that are answered at once too.

**What is left.** A gap does not say which call it was, and a marked page can be stored into again for as long as it is mapped. So after a gap the lease is still broken, and that read does not look for stores:
`it_breaks_that_lease_on_an_old_kernel_after_a_call_was_killed_unread` is expected to fail. The look stays, since stores lost in silence are worse.
To ask `/proc/locks` first took 30 ms on a busy machine, and stops all locking meanwhile. A copy of the reader's own descriptor would break no lease, but closing it writes the whole file back, and takes its errors.

### A mount that was moved or covered could not look

Found with the first fix. The call needs a descriptor of the mount, and a private mount waits for any `syncfs`, which may be waiting for the page. So such a mount read over the stores.

**Fix.** It makes the private mount all the same, and refuses the read if that fails or takes a second. That can be afforded now that it looks only after a gap.
**Test.** `it_does_so_too_on_a_mount_that_is_covered`, which failed without the fix on 6.1.
**Cost.** On such a mount, after a gap, a read of one page beside a slow `syncfs` gives `EIO`, and a fault can give `SIGBUS`, even if the page has no stores.

`FUSE_NOTIFY_RETRIEVE` could not show the page instead, since it stops at one that is not up to date.

**Still open.** Both are from before the mount has the request.

- On 6.1 and 6.12 a mapping shows the killed write's bytes until the page is read again (`a_write_that_is_killed_before_the_mount_reads_it_stays_in_an_old_kernels_page`).
  To drop a file's pages when a killed process closes it would shorten that, and has not been tried. Nothing can end it, since the bytes are there before any request.
- By the source, a write-back between the copy and the request saves the write's bytes, though the write may then fail. No store is lost by that.
  The mount can't tell those bytes from stores. `sim: a_write_that_fails_has_no_effect_though_its_page_was_written_back_as_it_began` sends the two requests in that order, and is expected to fail.

**Not built.** *Save the rest of the page, and leave out only the write's bytes.* A store under the copy would be lost in silence.
