# After another mount's cut, a synced write can be saved as zeros (open)

**How it showed.** Found while testing the fixes, on Linux 7.3, with no fault. Mount b cuts a file from 1,000 bytes to 100, and syncs. Then a writes 10 bytes at 2,990 through an `O_RDWR` descriptor, and syncs.
Meanwhile one process on a keeps reading byte 0 through a mapping, and another keeps calling `fstat`. Every call succeeds, and the 10 bytes are zeros. At 3cdf2df that was 27 tries of 3,768. An `O_WRONLY` descriptor never did it.

**Cause,** by reading. A round's `stat` brings the new size, and the kernel goes on to zero the page from there. For that it waits for the page's lock, which the read has. The write gets it first.
Its request refers to that page, so the mount finds zeros there.

**[Another fix](last-page-loses-bytes.md) made it likelier,** 78 tries of 1,135, and possible beside a plain `pread`. It asked the kernel for its size while the page was locked. After a cut it no longer does.
Then it was 4 tries of 1,075, and none of 921 with `pread`. To start no second round had not helped.

**Not cured.** The kernel copies a write's bytes before it sends any request, so the mount can't hold that back. Untried: to bring a smaller size only by a setattr, which has the inode's lock; or to let no page be read during such a round.

**Test.** None. The race needs a reader's page to be locked at two moments that no program can choose, and it stayed away for over a thousand tries in a row on an idle machine. `sizes::a_write_after_another_mounts_cut…` covers the case without `fstat`.
