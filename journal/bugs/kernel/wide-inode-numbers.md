# 32-bit programs without large-file support get `EOVERFLOW` (open)

**Found by** a study of real tools.

**Cause.** The kernel fails their `stat` for an inode number of 2^32 or more (`fs/stat.c`). A number has its shard in the top 16 bits, and [a cold start skips 2^32](../restores/restored-disks-go-back-in-time.md).

| Considered | Why not |
|---|---|
| Fold numbers into 32 bits | Two files would share one, which promise 5 forbids. `tar` and `cp -a` would take them for links to one file |
| Fold them only for such callers | They can't be told from others. Under `strace`, a 32-bit program made the same `statx` with and without large-file support, since glibc itself finds the overflow. And the kernel keeps one number for an inode |
| Skip fewer at a cold start | A restore could then use a number again, and it would not help on other shards |

No numbering can end it. Promise 5 lets no number be used twice, and at 100,000 creates a second 2^32 of them last twelve hours.

**Test.** `unasked::a_new_files_number_fits_in_32_bits_after_a_cold_start` is expected to fail.
