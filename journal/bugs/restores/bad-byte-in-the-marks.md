# One bad byte in the marks stopped every cold start

Found by a tester of the clients. Every shard waited for the store until an operator overrode it. With the store lease, by reading, an idle cluster would also have stopped after five minutes.

**The cause.** Marks that fail our checksum count as empty. A real service finds the bad byte first, and gives an error, so each reading was [partial](unreadable-marks.md). Nobody deleted that object either.

**The fix.** An unreadable object counts as empty if a newer one of its server is whole. Otherwise it is [judged as a pack is](../contents/unreadable-object-hangs-readers.md), but only if it is the only such object and some other is whole.
Judging any number was rejected: a store that has lost the disk with all the newest marks would then let old disks serve.

**The cost.** Each process takes some seconds over that once, and writes no marks meanwhile. The window in which restored disks go unnoticed grows by one write, as it did for a bad checksum.

**The test.** `one_object_of_marks_that_a_working_store_cannot_read_holds_up_no_cold_start`.
