# A SeaweedFS node that was away gave EIO for healthy files

Found by a tester of disks, in the [verdict on unreadable objects](bug-unreadable-object-hangs-readers.md). One of two volume servers was down for 110 s, and reads failed after 81.

**The cause.** Witnesses are new objects, which went to the other node.

**The fix.** Each of those reads took about 9 s to fail, and a bad byte takes under one. So a read that takes 5 s to fail counts as an outage.

**The cost.** Readers go on waiting for damage that is so slow to show, as on a disk that keeps retrying a sector. A service that reports an absent node at once, as it does damage, still gives `EIO` until that is back.

**The test.** `a_read_that_takes_seconds_to_fail_is_no_damage`.
