# `syncfs` saved nothing for a process that had entered a job

**How it showed.** Found by a reader of the documents, which called it a limit. Before Linux 6.18, a process that came in by `nsenter` or `/proc/PID/root` got success with nothing saved.

**Cause.** There the call reaches a mount only through the job's filter, which only descendants have.

**Fix.** A mount that needs the filter saves each change before it answers, unless the caller [descends from the job's supervisor](job-succeeds-over-work-elsewhere.md).
Counting a caller's filters would not do: a container's process has one of its own.

Such a `syncfs` still sent no request, so it saved neither the job's changes nor stores through a mapping, and reported no loss. No daemon can change that. So the process now gets no descriptor to call it on: `open`, `opendir` and `create` give it `EACCES`. So they do if its ancestors can't be found.
In a claim the kernel usually opens directories with no request. A mount that needs the filter has it ask, at two requests for each.

**What is left.** The kernel asks nobody when it opens a FIFO or a device, or when a descriptor is passed on.
Nor does `syncfs` reach the machine's own mounts there, which have nothing unsaved: `fuse_sync_fs` returns 0 unless `fc->sync_fs` is set, which only virtiofs had.
And on any kernel `sync_filesystem` returns 0 for a read-only superblock before it calls the file system, so after `remount,ro` no loss is reported. `fsync` works in all these cases.

Stores can't be saved synchronously either. `syncfs` does start their write-back, but in the source of Linux 6.1 `fuse_writepages_send` ends that once a copy is queued, whatever the daemon answers. [The other ways for an error](../../decisions/kernel/syncfs.md#failing-every-caller) each reach only one caller.

**Tests.** `job_syncfs::changes_by_a_process_that_enters_a_job…` and `a_process_that_enters_a_job_gets_no_descriptor…`.

**Cost.** Such a process, a debugger for one, must read the job's files on the machine's mount. On a mount that needs the filter, each thread that opens files has its ancestors looked up ten times a second.
