# The mount's own `stat` gave a starved reader zeros

**Found by** the simulator, in seeds 1151004951 and 1161016379 at bdf1f425.

**Cause.** A reader had a short page in hand and no processor, so the purge gave up on it. Another mount appended. A `stat` of the mount's own then brought the larger size before the reader had looked at it.

**Fix.** The mount's own requests wait for such readers, as a drop does. It costs a look at each thread that reads the file through the page cache.

**Test.** `sim: the_mounts_own_stat_brings_no_larger_size…`. It was not seen on a real mount.

**What is left.** In seed 1161008295 it was a thread of the daemon that starved, before it sent a fill. A `chmod` brought the size, and the reader passed for one that has no page.
Seeds 1161028183 and 1161028407 also give zeros after a purge has given up. What brings the size there is not traced.
