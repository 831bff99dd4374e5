# A truncation that extended a file zeroed another thread's store

**Found by** the simulator, in seed 1151012063 at bdf1f425, with no fault.

**Cause.** The kernel zeroes the pages from the old end on, at any time before the truncation returns. Another thread had seen the new size by `fstat`, and stored there. Its `msync` succeeded.

**Fix.** While a file is open with `O_RDWR`, a `stat` waits for such a truncation (`filesystem/src/requests/sizes.rs`).

**Cost.** That `stat` can wait as long as the truncation does, or for a starved thread that has set other attributes.

**Test.** `sim: a_store_beyond_the_old_end_outlasts…`. It was seen only in the model of the kernel.
