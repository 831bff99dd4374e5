# A loss did not reach the next mount in another container

**How it showed.** A mount served the machine from a container, and was killed with unsaved work. The next, in a new container, took its place with a clean slate. A job's `syncfs` succeeded over the lost work.

**Cause.** The record of what a crash would lose is in `/run`, and each container had its own. The same happened to a mount that root had moved, since the record goes by its first place.

**Fix.** A dead mount always leaves a record. So a mount that finds a dead one in its place, and no record, starts with a loss. The guide now says to share the directory.
Reaching the machine's `/run` through process 1 was weighed and not built: a container should not write outside itself unasked.

**Test.** `remount::a_dead_mount_whose_record_cannot_be_found_is_a_loss`.

**Cost.** In such containers every crash is a loss, even with nothing at stake. So is starting over a dead mount of another cluster.

## An earlier mount's clean record hid the lack

Found while that fix was checked. A record did not say which dead mount was its own, so any record of that place passed for it, as when two containers take turns and each keeps its `/run`.

**Fix.** Each mount draws a *tag* of 31 bits, and its record's name ends in that. The kernel keeps it as the option `max_read`, which limits nothing at that size, and shows it in every namespace after the daemon has died.
Device numbers are used again, and unique mount ids differ between namespaces and take Linux 6.8. **Test:** `remount::so_it_is_if_an_earlier_one_has_left_a_clean_record`, which was expected to fail.

## The dead mount was unmounted first

Found with the first fix. Nothing was then left of it outside its own `/run`.

**Fix.** The two mounts still share the directory that they cover. Each sets a `trusted.deputy.*` attribute there, whose name says which boot, cluster and `/run` it is of, and removes that if it leaves no loss.
One from another `/run` is a loss. One from the same says nothing, so the record still decides there. Under a dead mount the directory is reached through a copy of its parent's mount.
A file would have kept `rmdir` from working, and a dirty word on a disk could block the client.

**Tests.** `remount::a_loss_reaches_a_mount_with_another_run_…` and `so_it_does_if_that_one_had_taken_the_place_of_a_dead_one` failed without it. `a_crash_with_nothing_at_stake_is_no_loss_with_the_same_run_…` guards against too many losses.
Neither judge has containers.

**A bug that the fix brought,** found in testing. Of containers side by side on one directory, all but the first began with a loss. Now a mount holds a lock that goes with its attribute, and a locked one is left alone.
So one that is still saving after `umount --lazy` counts only for mounts that start after it has ended. Test: `a_mount_that_runs_beside_it_with_another_run_is_no_loss`.

**Cost.** The mount table shows a `max_read`, and the mount point's `ctime` changes.
A dead mount whose record a later one has taken over is a loss if it shows again, as when only the top one of a stack is unmounted before Linux 6.5.

**Still open.** The directory may be read-only, on FUSE, without such attributes, or removed and made again. Then nothing is left, as after a reboot: `a_loss_reaches_it_too_on_a_directory_without_extended_attributes` is expected to fail.
If it is the top of a mount itself, it can't be reached under a dead one, and keeps the trace of the last mount that found it bare. Sharing `/run/deputy-losses` avoids all of that.

## The trace is gone

**A mount now refuses to start** unless its two directories in `/run` are those of process 1. That ends both of the cases above, and two mounts that start together with a lock each.

- Comparing through `/proc/1/root` would have refused every mount without `CAP_SYS_PTRACE`. The two mount tables are compared instead.
- The plain rule also refused sandboxes that make a namespace, a `/run` and then a file system to work in. Those are safe: no mount with another `/run` has been there, or can come. So a private mount that is younger than its `/run` is allowed too.

**Tests.** `remount::a_mount_that_could_not_find_an_earlier_ones_record_or_lock_does_not_start`, and the two after it.
**Cost.** A container in the machine's PID namespace must be given the two directories.
