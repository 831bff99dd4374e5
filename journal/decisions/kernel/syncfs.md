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

The keeper that this section describes has been replaced by [a seccomp filter](../jobs/jobs.md).

**Problem.** There a mount had to save every change before answering, on nearly every distribution in use.

**The way in.** `sync_filesystem` ends by flushing the block device, and waits for it. So the loop device is put over the file of a
second, tiny FUSE file system, and one of its sectors is kept dirty. The write of that sector is the `syncfs`.

- *Dirty always, not from the first change on.* When the write arrives, the next sector is dirtied, and only then does saving begin. A
  caller either finds a sector dirty and writes it, or waits for a write whose saving has yet to begin. No change needs a hook, and a lost
  lock is reported too. The price is one sync for each of the kernel's own write-backs, which can come every 5 s, and up to two for a `syncfs`.
- *The next sector, not the same one.* At first there was one. Under memory pressure that hung for good, once in several runs: compaction had locked the page and was waiting for its
  write-back (`migrate_pages_batch`), and the keeper needed the lock to dirty the page before answering. Now 64 take turns. Each is a whole page: on 7.3, writing
  512 bytes made the keeper read the rest from itself.
- *A process of its own, the keeper.* Were it a thread, the daemon's death would fail one last write, and the next `syncfs` on the dead
  mount would succeed. The keeper fails callers until it can open the device exclusively, which shows that the file system has gone. For
  that the systemd unit has `KillMode=process`. It is an I/O flusher (`PR_SET_IO_FLUSHER`), so neither reclaim nor throttling makes it wait for its own write.
- *Mapped pages.* These kernels count a FUSE page as written once it has been copied for the daemon, so the flush can overtake it.
  Only `fsync` and `close` wait for the daemon. So before saving, the daemon calls `fsync` on each file that is open for both reading and writing.
  Without that, `stores_through_mappings_are_saved` loses confirmed stores on 6.1.
  At first that was an ordinary open. But the kernel's own flushes then took rights from other mounts and dropped pages, which
  `stores_that_are_refused_after_an_eviction_are_a_loss` noticed. Now the client core never hears of it.
  It must go by the mount's path: a private mount needs the superblock's lock, which the caller of `syncfs` holds.
- *The proof* is the same as on new kernels: the caller must get `EDOM`. A failed write gives only `EIO`, so that shows that all of the following works.

**`--subdir`.** Before 6.15 a detached mount cannot be cloned. A thread attaches it in a mount namespace of its own, clones it there, and ends.

### Failing every caller

The first version only failed the write. After a loss, eight threads on one open file then got success in 253 calls of 400 on 6.1. On 6.12, of eight callers with a file each, one was told.

**The kernel has no way to do it.** In the source of 6.1 and 6.12, `syncfs` on FUSE has four sources of errors:

| Source | Why it won't do |
|---|---|
| `fuse_sync_fs` | Only virtiofs turns it on |
| The result of the device's `writepages` | It comes from `blkdev_get_block`, which always succeeds |
| The device's `AS_EIO` flag | The first caller to test it clears it |
| The superblock's `s_wb_err` | The first caller on each open file clears it. Since 6.6 a failed write of the device does not even set it |

The last two are read after the last wait, and the end of a write wakes all its waiters together. So of three callers on one open file, one can always get success, however
often the errors are renewed. ext4 on a failing disk shares those two.

| Considered | What goes wrong |
|---|---|
| Also fail a hidden file's write-back, to set `s_wb_err` | Cures 6.12 only for separate files, and can't reach that file on a dead mount |
| Let no flush end until the loss is accepted | The wait is unkillable, and accepting comes only after the jobs are gone |
| Let callers through one at a time, by stalling the flusher thread on hidden files | Nothing shows when one has read its error, and the gate ends with the daemon |
| BPF on the system call | It can override a result only on entry, before the loss may be known |
| **Set each caller's result with `ptrace`** | Unusual, and for each architecture its own |

We chose the last. It is one design for every kernel, 7.3 included, and for a dead mount too. It runs only when a flush fails.

Callers are found in `/proc`. By then the next sector is dirty, so whoever comes later waits for the next write. A thread that is running, and has a file open on the mount,
might be just about to sleep in the call, so the keeper watches it until it sleeps, or has been charged for four more slices of time. If it still runs then, the keeper
[stops it to see](../../bugs/jobs/keeper-misses-a-running-caller.md). The write fails as well, for a caller that can't be traced. It succeeds if nobody on the machine is in `syncfs`, or the kernel's own flushes would leave an error for the first job after the loss.

### When every process is killed

On 6.18 a dead connection fails `syncfs` for good. Before it, each error is cleared by reading it, so only a live process can fail callers for good. A killed keeper is therefore
restarted by a shell. Its successor must answer the write in hand, or callers would hang, and must not let the kernel fail it, or all but one would succeed. So the shell holds `/dev/fuse` open, and requests are read straight into shared memory.
fuser can't take over a connection, so those five requests are served by hand. The keeper's command line does not say "deputy", and the OOM killer spares it.

If daemon, keeper and shell are all killed, the kernel leaves two choices: success, or a wait without end. We could have the wait, by leaving a thread stuck in the kernel with `/dev/fuse` open. But that also hangs `umount`, every `sync` on the
machine and its shutdown, even if nothing was lost. We did not build it. Instead such a mount is [synchronous by default](../../bugs/kernel/syncfs-succeeds-after-a-kill.md).

### What the keeper must not wait for

It serves one write at a time, and whatever it waits for meanwhile may be waiting for that write. We found three such circles.

- *Its file's attributes.* The checker hung in four runs of four. It restores a server's disk with `mount -o loop`, which asks every loop device about its file. The keeper was waiting for a save, and the save for that server. Now the attributes never expire.
- *Opening the disk* (from the source). `sync` waits for the write with `open_mutex` held. So the descriptor stays queued in a socket, where each keeper takes a copy.
- *Being a mount's last user* (from the source). Looking at `/proc/PID/fd` holds the mount for a moment, and whoever lets go last must flush it. So other threads look.

### Tests

`scripts/test-old-kernel` boots Debian's 6.1 and 6.12 under emulation. `DEPUTY_FORCE_FLUSHES=true` makes mounts use a keeper on any kernel, so any test, and the checker, can run on it at full speed.

Emulation is 20 to 50 times slower, and tests failed there when a lease or a cached name ran out in the middle of their set-up. So timeouts are four times as long in a guest, tests that
need none have none, and the test of a blocked purge repeats its set-up until the purge has blocked. One test failed because the kernel flushed unasked; it now stops the keeper meanwhile.

**Not run:** any kernel but Debian's 6.1 and 6.12, and 6.18 and 7.3 by force. Ubuntu 24.04's 6.8 lies between those, in the code that matters here. RHEL 9's 5.14 has backports of its own, and SELinux may refuse `ptrace`.
A kernel built without `CONFIG_BLK_DEV_WRITE_MOUNTED` refuses the keeper's writes. In each of those cases the proof should fail, and the mount run synchronously.

`deputy check DIR --seconds 90 --mounts 3 --shards 1 --rate 20 --storms losses,mounts` found no violation on 6.1 (10,551 calls, 28 faults, 5 losses) or on 6.12 (30 faults, 6 losses).
Forced on 7.3, with all storms, seed 4301 had none in 331,538 calls. An earlier run there had: the keeper of a dead mount gave `EIO`, which means a loss. It now gives `ENOTCONN`, as new kernels do.

One of two runs on 6.1 saw a directory's old mtime after a create: see [old times](filing-is-not-atomic.md).

## A killed daemon could hang for good

Found by reading `fuse_reverse_inval_entry`. A thread that expires a name waits, unkillably, for the directory's lock. A program may
hold that lock while it waits for the daemon. After SIGKILL that thread keeps `/dev/fuse` open, so the connection never ends, the
program never lets go, and the thread never dies. A cloned descriptor in a separate file table would fail only the requests that
had been read already. So each mount has a guardian: a shell that gets a signal when the daemon's main thread dies, and aborts the
connection. No name is expired any more, but a thread that drops pages waits in the same way, for one that is being read.
On 7.3 that wait can be killed, so the hang has only been read (in 6.1's source), not seen. The test, `a_mount_that_is_killed_while_it_drops_a_page…`,
therefore holds a copy of the descriptor itself, and fails without the guardian.

## Signals

FUSE reports every signal, and does not restart a call that ends with `EINTR`. Programs don't expect that from `mkdir`, so only
a wait for a lock ends at any signal. Other calls end only if `/proc` shows a signal that will kill the caller. The kernel reports
once; fuser asks again, at most a second apart.
