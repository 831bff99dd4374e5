# Known issues that became limits

**The problem.** The list of known issues had 74 entries, and mixed bugs that we could mend with things that no file system of this kind can do.
Defences against the second kind, for mappings and for the store's identity above all, had bred about as many entries as they closed.

**The rule.** An entry is a limit only if the kernel never asks the daemon, or if storage has broken its word. One whose cure exists, but breaks plain use or another promise, stays a known issue.
Each test below still runs, and is still expected to fail. Its message begins with `limit:`. So a kernel or a store that changes is noticed.

## The kernel never asks

Each reason was checked again in the source of Linux 6.12.124, whose lines these are. [An earlier entry](../kernel/what-the-kernel-never-asks.md) says why no other way helps.

| Limit | Proof | Tests |
|---|---|---|
| `syncfs` after `remount,ro` | `sync_filesystem` returns 0 for a read-only superblock, before it calls the file system (`fs/sync.c:43`) | `syncfs_reports_a_loss_after_root…` |
| A sync by path after `umount`, or a reboot | The path leads to another superblock. After a reboot there is no program left to tell, and none was told that the work was saved | `a_sync_by_path_reports_a_loss…` |
| Locks on directories and FIFOs, and leases | `fs/locks.c:2176`, `2365` and `1988` call the file system only if it has `flock`, `lock` or `setlease`. `fuse_dir_operations` (`fs/fuse/dir.c:2201`) has none, a FIFO gets `pipefifo_fops` (`fs/inode.c:2479`), and `setlease` is nowhere in `fs/fuse` | `a_lock_on_a_directory_keeps…`, `so_does_a_lock_on_a_fifo`, `no_lease_is_given_on_a_file…` |
| Old pages on a stopped or starved mount | A load from a mapped page does not enter the kernel, and `filemap_map_pages` (`fs/fuse/file.c:2610`) maps a cached one unasked. Each way to drop a page takes its lock (`mm/truncate.c:421`, `669`) | `a_mapping_on_a_stopped_mount…`, `a_page_that_a_starved_thread_has_locked…` |
| An old size, and a short offset after an append | The offset is `i_size_read`, taken before any request (`fs/read_write.c:1778`), and a reply with a larger count gives `EIO` (`fs/fuse/file.c:1136`). `fuse_write_update_attr` (`1142`) raises the size whenever the writer next runs | `the_offset_after_an_append…`, `a_kernel_that_a_starved_thread_holds_up…`, `a_kernel_has_the_right_size_after_its_write…` |
| The date of a store through a mapping | `fuse_page_mkwrite` (`fs/fuse/file.c:2591`) sends no request. It calls `file_update_time`, which does nothing for `S_NOCMTIME` (`fs/inode.c:2229`). FUSE sets that flag unless the kernel keeps sizes and times by itself (`fs/fuse/inode.c:499`), and then it ignores other mounts' changes | `a_mapped_file_is_no_newer_than_a_local_one…` |

## Storage breaks its word

| Limit | Proof | Tests |
|---|---|---|
| `mv` or a copy of a store in use | A pack is confirmed once it is synced under the store's path. `mv` to another disk later unlinks it, and a copy passes it by. Both come after the confirmation, so no check before it can see them | `a_file_that_is_saved_while_mv…`, `a_copy_of_a_store_that_is_in_use…` |
| A service that does not sync | S3 has no request to sync, and a read is answered from memory. [Further writes did not push an object to the disk](../../bugs/contents/garage-loses-objects-at-a-power-cut.md), and [all three services that were tried](../../measurements/power-cuts-of-s3-services.md) need settings | `a_synced_pack_outlasts_a_power_cut_of_a_garage…` |
| A disk that missed a restore from before format 8 | That format wrote no stamp to a disk or to the store, so nothing stored tells such a disk from one of the restored time. Refusing every disk without stamps would refuse every upgrade. The store's first signed marks of that server end it | None is expected to fail. `a_disk_of_format_7_takes_no_part_once…` shows the end |
| A replica whose memory is damaged | A bit can flip between any check and the answer. Only asking several replicas for each answer would show it, and the mount's own memory would still be unchecked | `a_leader_whose_memory_is_damaged…` |

## What stays a known issue

- Two buckets at one address. A perfect copy can't be told apart, but other buckets could be, at three more requests for each pack.
- Shared packs from before format 8. That format kept no hash outside the store, which is our own doing.
- A `stat` amid one large write was part of the entry on old sizes. There the daemon does answer, so it now has an entry of its own.
- Direct reads into mappings, `RWF_NOAPPEND`, dirty pages without a lease, the two corners of old kernels, disks that are all restored, a directory's times after a killed writer, `SIGBUS` and unkillable calls. Each has a cure that breaks plain use.
