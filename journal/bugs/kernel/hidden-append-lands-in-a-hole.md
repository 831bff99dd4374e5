# A hidden append landed in another mount's hole

Found by a tester who read this journal, and then reproduced.

**How it showed.** Another mount made a file longer with `ftruncate`. An io_uring write with `RWF_APPEND`, which began at the old size, then landed there and not at the end. The other mount filled its hole, and the append was gone.

**Cause.** Such a write makes the same request as a plain one at that offset. It [was let through if it covered only holes](append-by-flag-overwrites.md#flags-that-cant-be-read), as if it had come before the extension. That order is false if the extension has returned or been seen, or followed a cut.

**Fix.** A hidden write without `O_APPEND` that begins at an old end gets `ESTALE`, in a hole too (`Position::OnlyEnd`).
To allow holes where sizes are announced would spare most plain writes. But an announcement is given up after 2.2 s, and the mount can't tell when the kernel chose the offset.

**Test.** `append_flags::an_asynchronous_append_by_flag_from_an_old_size_does_not_land_in_another_mounts_hole`. The test before it used to fill a hole from an old end, and now does so once the size has been announced.

**Cost.** Workers on several mounts that fill their parts of one growing file can get `ESTALE`, if they use io_uring or their mount lacks `CAP_SYS_PTRACE`. None does if the file is given its size first.
