# The mount's own `stat` gave a starved reader zeros

**Found by** the simulator, in seeds 1151004951 and 1161016379 at bdf1f425.

**Cause.** A reader had a short page in hand and no processor, so the purge gave up on it. Another mount appended. A `stat` of the mount's own then brought the larger size before the reader had looked at it.

**Fix.** The mount's own requests wait for such readers, as a drop does. It costs a look at each thread that reads the file through the page cache.

**Test.** `sim: the_mounts_own_stat_brings_no_larger_size…`. It was not seen on a real mount.

## Three more ways to that size

| Seeds | Cause | Fix |
|---|---|---|
| 1161028183, 1161028407 | Another thread's fault had the mount raise the size by a notification, which waited for no reader | It waits too |
| 1161008295 | A thread of the daemon starved before it sent a fill. A `chmod` brought the size, and the sleeping reader passed for one that has no page | A fill is `Unsent` until the kernel has it, and the wait for readers begins with those |
| 1181010871 at fbff7540 | A `utimes` had let the readers pass, then waited for the last page, and was answered with a later size | It lets them pass again after that page |

**Cost.** A fault at a file's new end waits for a starved reader of that file on the same mount.

**Tests.** `sim: starved_readers`. None was seen on a real mount.

**What is left,** by reading. The wait and the reply are two steps. A thread of the daemon that starves between them, while a purge gives up on a new reader, could still bring a later size.
