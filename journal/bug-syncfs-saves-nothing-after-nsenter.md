# `syncfs` saved nothing for a process that had entered a job

**How it showed.** Found by a reader of the documents, which called it a limit. Before Linux 6.18, a process that came in by `nsenter` or `/proc/PID/root` got success with nothing saved.

**Cause.** There the call reaches a mount only through the job's filter, which only descendants have.

**Fix.** A mount that needs the filter saves each change before it answers, unless the caller [descends from the job's supervisor](bug-job-succeeds-over-work-elsewhere.md).
Counting a caller's filters would not do: a container's process has one of its own.

**What is left.** Such a `syncfs` still sends no request, so no daemon can have it save the job's changes or stores through a mapping, or report a loss.
The same holds for the machine's own mounts there: `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, which only virtiofs had.
And on any kernel `sync_filesystem` returns 0 for a read-only superblock before it calls the file system, so after `remount,ro` no loss is reported. `fsync` works in all these cases.

Stores can't be saved synchronously either. `syncfs` does start their write-back, but in the source of Linux 6.1 `fuse_writepages_send` ends that once a copy is queued, whatever the daemon answers. [The other ways for an error](syncfs.md#failing-every-caller) each reach only one caller.

**Tests.** `job_syncfs::changes_by_a_process_that_enters_a_job…`. `syncfs_by_a_process_that_enters_a_job_reports_a_loss` is expected to fail.

**Cost.** Such a process is as slow as on a mount with `--sync`.
