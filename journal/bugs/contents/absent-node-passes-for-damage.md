# A SeaweedFS node that was away gave EIO for healthy files

Found by a tester of disks, in the [verdict on unreadable objects](unreadable-object-hangs-readers.md). One of two volume servers was down for 110 s, and reads failed after 81.

**The cause.** Witnesses are new objects, which went to the other node.

**The fix.** Each of those reads took about 9 s to fail, and a bad byte takes under one. So a read that takes 5 s to fail counts as an outage.

**The cost.** Readers go on waiting for damage that is so slow to show, as on a disk that keeps retrying a sector.

**A service that reports an absent node at once** answers just as it does for damage. But a node has many objects. So before a program gets `EIO`, its mount reads one byte of up to 256 of that shard's other packs, and waits if three fail.
That takes a listing and those reads once a minute for each damaged pack in use. A tester of packs showed that four damaged packs then hung their readers for good. So a mount waits for five minutes in all. Servers and `fsck` give their verdict as before, since it deletes nothing.
A node with fewer objects can't be told from damage by any request. Only time would tell, and a reader of a damaged pack must not wait out a reboot.

**A node that went again within half an hour got no wait,** since only time ended an absence. A reader of that fix found it. A mount now reads one of the failed objects every 2 s, and the first success ends the absence:
`a_node_that_has_returned_gets_a_whole_wait…`. Readers of four damaged packs still wait five minutes. To shorten that gives `EIO` for healthy files during a reboot, which is the worse.

**A range of keys that failed gave `EIO` once its shard had over 4,000 objects,** since the sample came from the first 4,000. That was seen with 20 packs that gave 500 for 20 s, after 4,100 others. AWS partitions by ranges of keys, and SeaweedFS fills volumes in order of time.
The sample now begins with 16 objects for each beginning of the pack's name, the longest first, and ends at the third failure. One that shows no absence counts only for its own pack: `a_reader_waits_for_a_range_of_keys…`.
To list the whole shard would be exact. But each waiting mount would do that every 5 s, at fifty requests for a farm's shard. S3 can't list backwards from a key. So up to three packs that a round number parts from the rest of their range, as `7-5000` from `7-4999`, can still pass for damaged.

**A late listing** hid an upload that was sent again. That now counts only once it is listed, as a server's write does.

**The tests.** `a_read_that_takes_seconds_to_fail_is_no_damage`, `a_reader_waits_for_a_node_whose_absence…` and `an_upload_that_was_sent_again…`. `a_reader_waits_for_an_absent_node_that_has_only…` is expected to fail.
