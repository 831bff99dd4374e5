# Two mounts both locked the bytes at a file's end

What this entry leaves open about old ends and split appends was taken up in [announcing a new size](../../decisions/kernel/announcing-sizes.md).

**How it showed.** One mount made a file longer. Then it and another both got a write lock on the eight bytes at `SEEK_END`.

**Cause.** `flock64_to_posix_lock` adds `l_start` to the size that the kernel has cached, and asks for no attributes first. The request has only the resulting range.
The simulator's kernel and `deputy check` give ranges only from the start.

**Fix.** For each `fcntl` lock, test and unlock, the mount reads the caller's `struct flock` through `/proc`. If that counts from the end, it works the range out again from the file's present size.
The kernel keeps no record of its own of these locks, so nothing there disagrees.

**Tests.** `locks::a_lock_at_the_end_goes_by_…`, and one of the arithmetic in `filesystem/src/requests/locks.rs`.

**A 32-bit program** still got the old size, which the fix's author had noted. Its `fcntl` and `fcntl64` are now read too, on x86-64, each with its own layout. `a_lock_from_the_end_is_read_in_each_of_its_layouts` has those.

**Cost.** A lock or unlock that the mount decides alone took 49 µs in a debug build, on a busy machine; a release build without the fix took 10. A call from the end also waits for the file's writer, as a `stat` does.

**Still open.** The kernel refuses a range that starts before byte 0 by its own size, with `EINVAL` and no request. `a_lock_may_reach_back_…` is expected to fail.
The old size is also used if the caller's memory can't be read within two seconds, or it is a 32-bit program on another processor than x86-64. A mount without `CAP_SYS_PTRACE` may not read it at all.
The request is then the same as for a range from the start, and to refuse all of those would end locking there. `a_lock_at_the_end_goes_by_the_new_size_though_its_call_is_hidden` is expected to fail.

## Others that the kernel decides alone

| | Why no daemon can cure it | Expected to fail, in `unasked` |
|---|---|---|
| `FIONREAD` gives the old size | `do_vfs_ioctl` answers it for a regular file with the cached size less the offset, before it would call the file system. The size [can't be set in time](../kernel/copies-from-old-pages.md) | `the_count_of_bytes_to_read_…` |
| A lease sees only its own mount | FUSE's files get `generic_setlease`, which looks at this kernel's open counts and sends no request. No flag of a mount or a file turns it off. The daemon could break a lease that exists by opening the file, but is not told of it, and could not keep the next from being given | `no_lease_is_given_…` |
| So do locks on a FIFO | `init_special_inode` gives it `pipefifo_fops`, which has no `lock` or `flock`, so the kernel keeps them itself. Not even its `open` is sent. Its bytes stay within one mount too | `so_does_a_lock_on_a_fifo` |
