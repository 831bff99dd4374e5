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
