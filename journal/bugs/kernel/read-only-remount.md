# After `mount -o remount,ro`

**Stale reads (mended).** A mount that had been made read-only and had then left its place gave 296 stale reads of 400. Such a mount reaches itself through a private second mount. The kernel refuses a writable one
on a read-only file system, and that error was taken for the connection's end. It now asks again for a read-only one, and `EBUSY` never counts as the end.
Test: `kernel::so_does_one_on_a_mount_that_was_made_read_only_first`. No cost.

**`syncfs` succeeds over a loss (open).** `sync_filesystem` returns at once for a read-only superblock, so no request is sent. `fsync` and `deputy loss` still tell the truth.
The remount does sync first, but FUSE ignores the result, and sends nothing else that could be refused. The kernel refuses a remount only while a file is open for writing or a removed inode is in use.
A daemon that held either would keep its own mount from being unmounted. The superblock's write-back error is reported once for each descriptor, and not to those opened after it has been seen.
An inotify watch holds an inode without its mount, but `dentry_unlink_inode` ends it for one without links. And `sb_prepare_remount_readonly` decides before the remount's sync, so every remount would have to be refused.
That is from the source of Linux 6.1. So we see no cure. It takes root. Test, expected to fail: `unasked::syncfs_reports_a_loss_after_root_has_made_the_mount_read_only`.
