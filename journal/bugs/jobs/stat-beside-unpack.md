# After a `stat` beside `unpack`, a job read a whole file as empty

**Found by** a tester of jobs and a tester of plain use. A watcher looked at files while they were unpacked. One kept its first size, mode and mtime for good. `clone` did the same to directories.

**Cause.** A first lookup's reply has a timeout. While its caller has yet to run, the kernel lacks the inode, so the withdrawal found nothing and counted as done.

**Fix.** Before its first change of an inode that a lookup has brought, the daemon passes the lock of that lookup's directory, which is held until the reply is filed. A lookup that a change of the daemon's overtakes reads its attributes again, and gives no timeout.

**Cost.** One call through the kernel for each such inode, but for those that are being removed.

Not built: trying the withdrawal until the kernel has or has forgotten the inode. By reading, it would never end for a directory that only an inotify watch keeps.

**Test.** `files_that_are_watched_while_they_are_unpacked_show_their_last_attributes`.
