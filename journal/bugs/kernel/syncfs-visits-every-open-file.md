# `syncfs` took minutes beside many open files

**How it showed.** Found by a tester of load. Beside 30,000 files that were open with `O_RDWR` and never mapped, one `syncfs` took 6 to 11 s, and none of 64 at once ended in 50 s.

**Cause.** To wait for stores, the daemon opened and synced each such file through its own mount.

**Fix.** It visits only those of which the kernel has read a page (`write_stores_back` in `mount/src/shell/host.rs`). The same case now takes 0.01 s, and 0.2 s for all 64.

**Test.** `open_files::syncfs_visits_no_file_that_is_merely_open_for_reading_and_writing`.

**What is left.** Each `syncfs` still visits every file that is open that way and has been mapped.
