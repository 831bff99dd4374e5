# A direct write that fails cuts off what another mount has saved

**How it showed.** A test of [hidden appends](append-by-flag-overwrites.md) had one refused, and the other mount's bytes were gone all the same. Any failure does that to a write with `O_DIRECT` beyond the end that
the kernel knows: a full server, or a bad address. On Linux 7.3 so it does to an asynchronous write through a descriptor that can't read.

**Cause.** `fuse_direct_IO` tidies up after such a failure by truncating the file to its cached size. The request is the same as `ftruncate`'s, and the write need not have reached the mount. Neither judge makes direct writes.

**Fix.** A truncation through a descriptor, to a size that the kernel may have (`kernel-cache/src/ends.rs`), is made only if its thread is seen in `ftruncate`. Otherwise it changes nothing, and gets `ESTALE` if the file has another size. The kernel ignores that.

**Tests.** `a_direct_write_that_fails_leaves_what_another_mount_has_appended` failed without the fix. The test after it guards against refusing too much.

**Cost.** A read of `/proc` for such a truncation. If it is a real one through io_uring, or its caller's entry can't be read, it gets that `ESTALE` too, and can be made again after an `fstat`. If the size is the file's already, it leaves the times as they are.
