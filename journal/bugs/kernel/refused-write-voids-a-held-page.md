# On Linux 6.18 a refused write left a mapping with `SIGBUS`

**How it showed.** `quotas::the_refused_bytes_of_a_write_are_not_saved_with_a_mapped_page` died of `SIGBUS` each time in a guest with Debian's 6.18. It passes on 7.3, and its calls succeed on 6.12, where no pages are held.
The log showed a write-back of the page, the mount's own `open` for [holding it](../../decisions/kernel/held-pages.md), and then three reads that failed at once.

**Cause.** This is inferred from that log and from the cure. After a short write that kernel marks the page as not up to date, though it has been dropped and only the mount's pipe has it. A pipe gives `ENODATA` for such a page.
So each comparison of the file's held pages failed. The page also stayed in the one pipe through which all held pages are read, in front of every other file's.

**Fix.** That pipe is replaced after any failure. At `ENODATA` the comparison covers the pages before that one.

**What is left.** The later pages of that write-back can't be reached. A hidden direct read that lands in them is lost, as it is before Linux 6.16. To fail instead would keep the file unreadable on that mount.

**Test.** That one, but only on such a kernel. `make test` has no guest with one. Debian's `trixie-backports` has 6.18, which `scripts/on-kernel` boots once `crc32c_generic` is left out of its modules.
