# `mv` between two mounts of one machine could lose a synced file

**Found by** the author of [the rule for moves across edges](../../decisions/jobs/moves-across-edges.md), which covered that only for a job.

**How it showed.** `mv` copied a file to a second mount, and removed the original. The removal was saved at once, while the copy waited for the store. The second mount was killed, and no version was left.

**Cause.** A session's removals looked for its unsaved work only on the sides of their own mount.

**Fix.** Each change by `mv` also makes a link for that one process. Its `unlink` and `rmdir` look for such links on the machine's other mounts, and wait for those as a job's do.
`mv` is known by its name, as `sudo` is. It is the one common program that removes only what it has just copied, so it waits for no work that has nothing to do with the removal.

A mount remembers who a thread is for 100 ms, and a shell may make a change and then become `mv`. So the name is read again at the first 256 uses of that answer.

| Other way | Why not |
|---|---|
| Every removal follows its session's work on other mounts | One paused mount would hang each `rm` of that login on all others, and one loss would refuse them. A dead mount's links also stay until it is mounted again |
| The same for the process that has made the copy, whatever its name | A runner or a script in Python is one process that uses many mounts |
| Only `mv`, but by its session's links | It would wait for a mount that it has never used, and a later session with the same id would inherit a dead mount's link |

**Cost.** `mv` between two mounts syncs the target's mount before each removal that follows a copy, and waits out an outage there. Outside a job, a thread's first changes each read its name from `/proc`, and so does a removal beside another busy mount.

**Left.** `cp` and then `rm`, `rsync --remove-source-files` and Python's `shutil.move` are not ordered. A `mv` that a shell becomes straight after 256 changes of its own was [mended later](busy-shell-becomes-mv.md).

**Tests.** `edges::mv_loses_no_file_between_two_mounts_of_a_machine`. `nor_does_a_copy_and_a_removal…` is expected to fail.
