# A job's public mount allowed more than the view beneath it

**Found by** a tester of the design, and a tester of jobs.

**How it showed.** The machine's mount was shared, as under systemd. A service with a read-only view could overwrite the files of every job that started later. A user in bubblewrap ran `deputy run DIR`, and then read what a tmpfs hid below DIR.

**Cause.** The keeper attached one writable mount, and the kernel copied it to each peer and slave. A copy has the flags of its original, and covers whatever is mounted below its place.

**Fix.** Nothing propagates. The keeper goes through the mount namespaces, and gives each view that follows the machine's a mount with that view's flags, unless the view has a mount on or in the directory. It looks again after attaching, since a sandbox may be half set up. In a user's namespace the flags are locked first. A view that it misses has no public mount, so every failure is on the safe side.

Linux has no flag for a mount that does not propagate. So the view becomes a slave of its own peer group for that moment, and joins it again by `MOVE_MOUNT_SET_GROUP`. The machine's daemon does that, and counts who needs it, so a killed or frozen keeper leaves no view cut off and holds up no other job.

The unmount [may propagate only at times](sandbox-keeps-a-dead-public-mount.md). It takes whatever a follower has at that place, and with no copy there, that would be the sandbox's own tmpfs.

A user's job is refused from a sandbox with mounts of its own below the directory, since the keeper would work beneath them, as for `--cache`.

| Option | Why not |
|---|---|
| Remount the copies afterwards | They are writable until then, and for good in a namespace that is missed |
| Propagate a read-only mount, and lift the flag where the view allows | It still covers hidden mounts, and the kernel locks the flag in a user's namespace |
| No public mount if any view would gain by it | Nearly every machine has a service with `ProtectSystem=strict`, and any user could deny all sidecars |
| Propagate an empty mount first, and replace it | Readers would see an empty directory meanwhile |
| The daemon checks each caller | A request does not say by which mount it has come, and cached reads send none |
| One lock for all attaching | Attaching waits for the directory's lock, which a user can hold |

**Tests.** `job_views::each_view_allows_in_a_later_job…`, `no_job_uncovers_what_a_sandbox_hides…` and `the_machines_mount_closes_a_dead_jobs_directory_on_every_view`.

**Cost.** Where the machine's mount is shared, a job's start and end each read the table of every mount namespace, and make a few calls for each view.

**What is left, by reading.**

- A view is private between two system calls as it joins its group. A namespace that is copied just then does not follow, and its changes in later jobs give `EBUSY`. Root's own mount below the view does not propagate while that is secluded.
- What root mounts inside a running job's directory does not reach views that are older than the job.
- A view behind a user's FUSE mount, which root can't enter, gets no public mount.
- A view that is made read-only without the mounts below it, after a job has started, keeps that job's directory writable. So it does any other mount.

The look for covered mounts went by paths at first, so [a rename could hide one](renames-hide-a-mount.md).
