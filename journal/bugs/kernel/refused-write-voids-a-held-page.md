# On Linux 6.18 a refused write left a mapping with `SIGBUS`

**How it showed.** `quotas::the_refused_bytes_of_a_write_are_not_saved_with_a_mapped_page` died of `SIGBUS` each time in a guest with Debian's 6.18. It passes on 7.3, and its calls succeed on 6.12, where no pages are held.
The log showed a write-back of the page, the mount's own `open` for [holding it](../../decisions/kernel/held-pages.md), and then three reads that failed at once.

**Cause.** This is inferred from that log and from the cure. After a short write that kernel marks the page as not up to date, though it has been dropped and only the mount's pipe has it. A pipe gives `ENODATA` for such a page.
So each comparison of the file's held pages failed. The page also stayed in the one pipe through which all held pages are read, in front of every other file's.

| Option | Verdict |
|---|---|
| Replace that pipe, and compare the pages before that one | The first fix. A hidden direct read into that page, or a later one of its write-back, was lost in silence |
| Move that page into another pipe, which checks nothing | It reaches the later pages, but not that one. A refused append marks the file's last page, so that is the one that matters |
| Report a loss at each `ENODATA` | Nothing says whether a read is under way, so a plain `EDQUOT` would end the job |
| **Pass the pages through a Unix socket on their way into the pipe** | Taken. Nothing is copied, and a pipe makes no check of what it has from a socket. Nor does it then wait for a page's lock |

**Tests.** That one, and `late_reads::a_read_outlasts_a_refused_write…`, but only on such a kernel. `make test` has no guest with one. Debian's `trixie-backports` has 6.18, which `scripts/on-kernel` boots once `crc32c_generic` is left out of its modules.
