# `link` refused a file that had a name

**How it showed.** A mount looks a file up in order to remove or replace its name. Another moves it away, and puts a second file there. A `link` of the first file, on the first mount, could then give `ENOENT`.

**Cause.** The kernel takes a link off the inode that it looked up, and `link` goes by that count without asking. The oracle excused just this.

**Fix.** The mount notes which file each thread has looked up last. If the removal has spared that one, it gets a *recount* first, as a file with several names does (`kernel-cache/src/links.rs`). The oracle's excuse is gone.

**Test.** `a_file_that_is_moved_off_a_name_as_that_is_removed_keeps_its_link_in_the_kernel`, in `sim/src/mount/tests.rs`.

**Cost.** A `stat` of the mount's own, in that race alone.
