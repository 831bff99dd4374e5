# An outage of Garage's data disk gave EIO for a healthy file

Found by a tester of disks, in the [verdict on unreadable objects](../contents/unreadable-object-hangs-readers.md).

**The cause.** Witnesses were as large as the read. The file lay in a last segment of 1 KB, and Garage keeps so small an object with its metadata, so every witness passed.

**The fix.** A witness has at least 256 KiB. Each verdict then writes 2 MiB or more.

**The test.** `a_short_read_that_fails_is_no_damage_while_the_store_serves_only_small_objects`.
