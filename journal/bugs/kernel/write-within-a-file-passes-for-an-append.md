# A hidden write within a file passed for an append

Found by the tester of every promise, in its record.

**How it showed.** With no fault, in a file whose size nobody changed. Of 300 io_uring writes with `RWF_NOAPPEND`, block after block, up to 298 landed at the end of the file, and their syncs succeeded.
On a descriptor without `O_APPEND`, about 40 gave `ESTALE`. It took a `stat` on that mount, and another mount's writes or a `chmod`.

**Cause.** A write [whose flags are hidden](append-by-flag-overwrites.md#flags-that-cant-be-read) may be an append if it begins at a size that the kernel may have had. During any round, the end of every write counted as such a size, however far inside the file. The next block begins just there.

**Fix.** A write only raises the kernel's size. So its end counts only if the kernel may have had a smaller size (`Reply::written`).

**Test.** `a_write_beside_a_round_ends_at_a_possible_size_only_if…` in `kernel-cache/tests/races.rs`. The simulator checks the other side at each of its appends: none may pass for a plain write.

**Cost.** None.
