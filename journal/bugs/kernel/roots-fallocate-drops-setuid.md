# Root's `fallocate` took a setuid bit

Found by a tester of jobs, in a comparison with ext4. It took a file that also had capabilities, and `--xattrs`.

**Cause.** When the kernel takes capabilities off before a write, it also sends an empty change. The mount [took that for `chown(-1, -1)`](stranger-clears-setuid.md), which drops the bit.

**Fix.** An empty change drops nothing if its caller is seen in a call that writes. That call drops the bit by itself where it must. A hidden call still loses the bit, which is the safe side.

**Test.** `xattrs::roots_fallocate_takes_a_programs_capabilities_and_leaves_its_setuid_bit`. **Cost.** One read of `/proc` for each empty change.
