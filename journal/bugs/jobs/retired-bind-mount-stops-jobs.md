# No job started beside a bind mount whose directory had gone

**Found by** a tester who followed the manual.

**How it showed.** After a bind-mounted toolchain was removed or moved, every `deputy run` on that worker gave 125.

**Cause.** The job kept such a mount by attaching a clone of it. Once the kernel has found a mount's top gone, it attaches no clone.

**Fix.** The mount stays where it is, and becomes read-only there. If it lies on the machine's mount, which is replaced, it is left out when the kernel refuses its clone.

**Test.** `job_views::a_job_starts_beside_a_bind_mount_of_a_directory_that_has_gone`.
