# Getting syncfs to the mount

**Problem.** On an ordinary FUSE mount `syncfs` returns 0 and the daemon never hears of it, which breaks promises 1 and 4.

**What the kernel offers.** A raw `INIT` on Linux 7.3 (protocol 7.46) showed no `FUSE_HAS_SYNCFS`. That leaves `fuseblk`, which
passes `syncfs` on since 6.18 and needs a block device. It gets a loop device over a 1 MiB `memfd`, set to clear itself: there is
no file and no device to remove, however the daemon dies. Sixty mounts started at once each got one
(`sixty_mounts_start_at_once_and_syncfs_reaches_each`).

**fuseblk first, even where `FUSE_HAS_SYNCFS` is offered.** Only on `fuseblk` does `umount` wait for the daemon, so only there
has everything been saved when it returns. The flag is the fallback for machines without loop devices. Neither that fallback nor
6.18 has been run: only 7.3 was at hand.

**The proof.** The first idea was to call `syncfs` on the real mount and count arrivals. But that needs a server and a right on the
root, and by then programs can see a mount that might have to be synchronous. So a throwaway file system is made with `fsmount` and
never attached. It answers `syncfs` with `EDOM`, and the caller must get that error. The real mount is also made detached, and
moved into place when it serves.

## Before Linux 6.18

**Problem.** There a mount had to save every change before answering, on nearly every distribution in use.

**The way in.** `sync_filesystem` ends by flushing the block device, and waits for it. So the loop device is put over a file of a
second, tiny FUSE file system, and its one sector is kept dirty. The write of that sector is the `syncfs`.

- *Dirty always, not from the first change on.* When the write arrives, the sector is dirtied again, and only then does saving begin. A
  caller either finds it dirty and writes it, or waits for a write whose saving has yet to begin. No change needs a hook, and a lost
  lock is reported too. The price is one sync for each of the kernel's own write-backs, which can come every 5 s, and up to two for a `syncfs`.
  Dirtying takes the page's lock. A caller holds that for long only if the page is dirty and being written, and at that moment it is clean.
- *A process of its own, the keeper.* Were it a thread, the daemon's death would fail one last write, and the next `syncfs` on the dead
  mount would succeed. The keeper fails writes until it can open the device exclusively, which shows that the file system has gone. For
  that the systemd unit has `KillMode=process`. The guardian holds the keeper's `/dev/fuse`, so if the keeper dies, flushes wait until
  the mount has ended. The keeper is an I/O flusher (`PR_SET_IO_FLUSHER`), so neither reclaim nor throttling makes it wait for its own write.
- *Mapped pages.* These kernels count a FUSE page as written once it has been copied for the daemon, so the flush can overtake it.
  Only `fsync` and `close` wait for the daemon. So before saving, the daemon calls `fsync` on each file that is open for both reading and writing.
  Without that, `stores_through_mappings_are_saved` loses confirmed stores on 6.1.
  At first that was an ordinary open. But the kernel's own flushes then took rights from other mounts and dropped pages, which
  `stores_that_are_refused_after_an_eviction_are_a_loss` noticed. Now the client core never hears of it.
  It must go by the mount's path: a private mount needs the superblock's lock, which the caller of `syncfs` holds.
- *The proof* fails a flush, and then requires an error on a second descriptor while flushes succeed. That shows that the failure was
  recorded on the superblock, where every open file finds it. Until 6.5 a failed write of the device does that.

**`--subdir`.** Before 6.15 a detached mount cannot be cloned. A thread attaches it in a mount namespace of its own, clones it there, and ends.

**Tests.** `scripts/test-old-kernel` boots Debian's 6.1 under emulation. Only 6.1 and 6.12 have been run; the other versions named here are from memory of the source.

On a busy 32-core machine it took 7.5 minutes with eight guests. `deputy check --seconds 90 --mounts 3 --shards 1 --rate 20 --storms losses,mounts`
found no violation on 6.1, in 13,242 calls with 30 faults and 11 losses.

One of two runs on 6.1 saw a directory's old mtime after a create: see [old times](filing-is-not-atomic.md).

### What is left: 6.6 to 6.17

Debian's 6.12 waits for the flush, but fails the proof, and so runs synchronously. A failed write only sets a flag on the device, which the first
caller clears: of eight at once, one was told. For the same reason this transport cannot be forced on a new kernel. The superblock's error can still
be set there by failing the write-back of a hidden file of the mount. The difficulty is to reach that file when it matters:

| How | What goes wrong |
|---|---|
| By the mount's path, at each failure | Not after the daemon's death, nor after a lazy unmount. |
| Leave one write-back unanswered, to fail when the connection ends | Each descriptor is told once; after that, callers that come together can see success. From 6.16, `syncfs` would wait for that write-back. |
| The keeper maps the file through a private mount, for good | Works in every state. But the superblock never goes, so `umount` no longer waits for the save, and the keeper must find out by other means when to let go. |

The third is the one to try, holding the mount only while something is at stake.

## A killed daemon could hang for good

Found by reading `fuse_reverse_inval_entry`. A thread that expires a name waits, unkillably, for the directory's lock. A program may
hold that lock while it waits for the daemon. After SIGKILL that thread keeps `/dev/fuse` open, so the connection never ends, the
program never lets go, and the thread never dies. A cloned descriptor in a separate file table would fail only the requests that
had been read already. So each mount has a guardian: a shell that gets a signal when the daemon's main thread dies, and aborts the
connection. Test: `a_mount_that_is_killed_during_a_blocked_purge_leaves_nobody_stuck`. On 7.3 that test also passes without the
guardian, so the hang has only been read (in 6.1's source), not seen. The guardian stays until 6.18 has been tried.

## Signals

FUSE reports every signal, and does not restart a call that ends with `EINTR`. Programs don't expect that from `mkdir`, so only
a wait for a lock ends at any signal. Other calls end only if `/proc` shows a signal that will kill the caller. The kernel reports
once; fuser asks again, at most a second apart.

## Flushes are not the default

They were, for a few commits. We took the shared report for a rare race, until it was tried: after a loss, eight threads on one open file got success in 253 calls of 400. With a file each, none of 1,200 did.
A synchronous mount on the same kernel has nothing to lose, so the operator must choose that trade.

## A deadlock

`SHORT_OF_MEMORY=1 scripts/test-old-kernel` hung once, after several clean runs. Compaction had locked the sector's page, and was waiting for its write-back (`migrate_pages_batch`). The keeper needed that
lock to dirty the page again, which it does before it answers the write. It is not mended. Untried: two pages in turn, so that the keeper never touches the one that is being written.
