# SQLite on two mounts dies of `SIGBUS` (half open)

**How it showed.** Found by a tester of real programs: of short `sqlite3` commands from three mounts on one database with a write-ahead log, 1 to 7% die, where an error is promised. No commit is lost.

**Cause.** Two mounts open the index with `O_RDWR` before either uses a page. `mmap` sends no request, so the second can be refused only in its fault.

**Tried.** To let the fault wait for the first mount's close: 1.5 s for each of the kernel's tries, in place of 0.25 s. In three alternating runs, 3 of 404 processes died, against 12 of 434.
It was not kept. It is no cure, the page is locked for all that time, and a connection that stays open outlasts any wait.

| Not built | Why |
|---|---|
| Refuse the second mount's `fcntl` lock | Only a file's name tells it from a rollback journal's, which must go on working |
| Fill the page for a descriptor that holds an `fcntl` lock, and refuse its next lock | SQLite locks before it stores, but nothing makes other programs do so. They would share a file through memory that is not shared, where they now die. LMDB keeps its writers' mutex in such a file, so two could change one database at once |
| Let a fault take the reservation away, with the pages | It would be the cure, but a reservation is promised to last until its file is closed. Each such drop [can also lose](../../decisions/kernel/held-pages.md#what-is-left) a direct read into the mapping |

**Mended for the write-ahead log.** A file whose name ends in `-shm` is reserved when it is opened with `O_RDWR`, so the second mount's `open` is refused in the place of its fault. Of 183 processes none died, and 116 succeeded. It costs any other file of such a name its second writer. The test is `job_ends::the_index_of_a_write_ahead_log_is_reserved…`.

**Test** of `mmap_size`. `open_files::sqlite_gets_an_error_for_a_database_that_another_mount_has_mapped_since_it_was_opened` is expected to fail. It uses `mmap_size`, which needs no race.
