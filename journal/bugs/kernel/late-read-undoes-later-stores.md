# A direct read was written over later stores

**Found by** a tester of the mounts, with no fault. [Held pages](../../decisions/kernel/held-pages.md) brought it. A program read into a mapping with `O_DIRECT`, wiped it, and called `msync`, while another only mapped that file. In 8 rounds of 3,443 the file kept bytes of the read.

**Cause.** The page was dropped and filled again during the read. The old page's bytes were then merged into the new one wherever that had not changed. But a store of the value that a byte already has changes nothing, and no request tells of it.

| If the old page has unsaved bytes when the new one is written back | |
|---|---|
| Merge them | Right if the program left those bytes alone. Otherwise it saves a mix that was never in the mapping |
| Keep the new page, in silence | Loses the read |
| Keep the new page, and record a loss | Any user could make a shared mount read-only at will |
| **Keep the new page, and fail its write-back** | Taken. The stores are written, and the file's `msync` or `fsync` gives `EIO` |

**Cost.** A program that stores beside such a read, in the same page, now gets `EIO` and lacks the read there. The merge was sometimes right for it. The kernel tells only the descriptors that were open, so the mount also fails the next `fsync` of that file or of its own directory. Until then each `fsync` of a directory lists it. A `syncfs` may not report it.
Each write-back looks at the older pages of its offsets. So a look now copies only the pages that it is for.

**Test.** `late_reads::a_store_to_a_page_that_was_filled_during_a_read_is_kept…`, beside the one that expected the merge, which is now expected to fail.

**A job still succeeded.** A tester of this fix showed a job that stored a header beside such a read, and ended with 0 though the read's bytes in that page were zeros. A mount that has given up a read now never says at its end that all is saved, and on a job's mount each `syncfs` fails. That costs no other user anything. The test is `late_reads::a_job_fails_if_its_mount_has_given_up_a_read`.

**What is left.** By reading, a store can still lose to a read that another thread's sync is saving at that moment.

**Later.** Both are now [a loss for the users of that file](../../decisions/rights/losses-of-some-users.md), and the store is not saved either.
