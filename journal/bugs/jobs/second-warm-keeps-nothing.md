# A second `deputy warm` left the disk cache empty

**Found by** a tester of contents.

**Cause.** The mount answered its reads from memory, which tells the disk cache nothing.

**Fix.** The command first empties that memory, if there is a disk cache.

**Cost.** The mount's other readers load their bytes from the disk again.

**Test.** `a_second_warming_fills_a_disk_cache_that_has_been_deleted`.
