# A mapping showed old bytes after another mount's `fsync`

**How it showed.** Found by a tester of mappings, with no fault. Beside a thread that read the file ahead with `posix_fadvise`, 15 of 19 loads were stale, for up to 0.3 s. With 2 GiB mapped by 48 processes every load was, for up to 7 s.

**Cause.** The right went before the pages had, in two ways.

1. Each new read made the purge begin again, and after 256 it was reported as done. Nor could it have ended: once 1,024 reads are held, the kernel locks the pages of the next and sends nothing.
2. The client core waited for half of what was left of its lease, however well the drop was going.

**Fix.** A purge is done only when its pages have gone (`filesystem/src/requests/purge.rs`).

- A held read no longer voids the drops under way. Any that ends will do.
- Beyond 32 held reads of a file, each thread keeps only its last. The earlier ones were read-ahead, and are refused. Their size would not tell: a large folio is read in one request too.
- A large file goes in stretches of 8 MiB or more, from its end. Each that is finished starts the core's wait again, and the core tells the leader, which gives it time (`Progress::Purging`).

To let the right go and have the writer wait, as for a size, would have needed a second protocol for the same wait.

**Tests.** `doubts::a_mapping_shows_another_mounts_write_while_a_thread_reads_its_file_ahead`, and the client's `a_right_is_kept_for_as_long_as_its_purge_advances_and_the_shard_is_told_why`.

**Cost.** A writer waits for the whole drop, and so does whoever queues behind it for that file. That took 2.8 s for the 48 processes, and can pass the recall timeout. Pages whose read-ahead was refused may be read one at a time.

**What is left.** A drop that finishes no stretch for half of a lease is still not waited for, as beside a starved thread.
