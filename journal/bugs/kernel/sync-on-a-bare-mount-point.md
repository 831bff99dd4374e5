# A sync succeeds on the bare mount point, and a reboot forgets a loss (open)

**How it showed.** Found by a reader of the journal, and staged. After root's `umount` of a mount with a loss, a sync of its path succeeds.

**Cause.** The path then belongs to the file system below, and no request reaches the daemon.

**Why no daemon can mend it.** The kernel detaches a mount before it tells the daemon, which has no veto. A dead mount that was put back afterwards would leave a gap, and undo root's order.
To keep the mount busy would fail every plain `umount`, and not `umount --lazy`. SIGTERM has no such gap: a daemon with a loss stays mounted.

In Linux 6.1, `do_umount` calls the file system only for `MNT_FORCE`, through `umount_begin`, which returns nothing. Only a security module or another user of the mount can refuse it.
A dead mount that is kept beneath each live one would fail paths after the first `umount`, but not after the second. It would also double every mount in the tables, so it was not built.

**A reboot** ends every program that could sync the lost work, and no sync had confirmed it. A local disk forgets the same. A record on disk would make every mount read-only after each power cut, so none was built.

**Test.** `unasked::a_sync_by_path_reports_a_loss_after_root_has_unmounted` is expected to fail. The reboot has none.
