# What was only in the page cache passed for saved

**Found by** a tester of replication and disks, and in a second form by a tester of the operator's tools.

**How it showed.** One sync failed on each server in turn. Each stopped, and was started again. Files that were synced afterwards were gone after a reboot.
And servers that started on disks fresh from `cp -a` confirmed changes, and came back from a power cut with empty checkpoints.

**Cause.** Linux keeps the pages of a failed sync, as clean. The next start read them, took one more sync for proof, and appended behind a hole. It never synced its other files at all.

**Fix.** A start syncs the identity, the checkpoints and every log file. It writes each queue's last batch again, and drops that file from the cache before it reads it.

**What failed.** Dropping alone. We expected zeros, but ext4 on a thin volume gave `EIO` for the failed blocks, and the server never started. An `EIO` that lasts now counts as damage.

**Tests.** `nothing_is_appended_behind_a_write_that_is_only_in_the_page_cache`, `a_disk_that_has_just_been_copied_is_synced_before_it_is_used`.

**Cost.** A restart reads up to two files of 32 MiB from the disk.
