# A well-timed rename had a job uncover a sandbox's mounts

**Found by** a reader of [the fix for public mounts](public-mount-allows-more-than-its-view.md).

**How it showed.** A sandbox hid `a/job/hidden` under a tmpfs, and kept exchanging `a` with another directory while root started jobs there. In one of 32 jobs it could list what was hidden.
A user could also move such a directory into its own job's, between the keeper's look and the claim. `--cache` then put it aside, and a later run removed it.

**Cause.** Each look compared the directory's path with the paths in the table of mounts, and those are from different moments. A user's job was looked at only before its claim.

**Fix.** A thread makes the directory its root, and then reads the table. The kernel lists only what is below that root, and goes by its dentries for that, so no rename above it matters (`Inside::table_within`). A user's job is looked at again once its claim keeps all renames out, and a cache after its clone (`mount/src/job/sandbox.rs`).
The same flood then uncovered nothing in 37 jobs. That is too few to show much by itself, so the argument is the evidence.

| Other way | Why not |
|---|---|
| Look until two answers agree | Whoever renames can make any number agree |
| A recursive clone of the directory, and a look at that | It is as exact, but must be attached somewhere before it can be listed |

**Cost.** Each public mount takes two more readings of a table.

**Test.** `sandboxes::a_mount_that_is_moved_into_a_jobs_directory_before_its_claim_is_not_uncovered`. No test stages a rename within the look for a public mount.

## What is left

- A clone works beneath the mounts, so it must know their directories by number. Linux gives a mount point only as a path, and nothing claims the original. So renames that bring such a directory in and take it out again, each between a look and the clone, would have it copied. That is by reading.
  To refuse every clone from a view with a mount that its user could move would close it. It would also stop each sandbox that has a project's `.git` read-only, so it was not built.
- `mount -o remount,bind,ro` changes one mount, and none that lies on it. The kernel tells others only afterwards, so a keeper that followed would leave a window, in which a descriptor can be opened for good. `a_view_that_is_made_read_only_during_a_job…` is expected to fail.
