# A disk that an override had passed over dropped the end of its log

**Found by** a reader of the journal, and staged.

**How it showed.** If all that an override gave up lay at the very end of a server's log, that server followed the new history when it returned, and overwrote it.

**Cause.** A replica stood aside only for entries that its disk knew to be committed.

**Tried first.** It stood aside whenever its log was ahead of an override's cut. But a leader that dies under load has such a tail with nothing confirmed in it.
Six of the protocol's tests of overrides then left servers aside for good, so that was undone.

**Fix.** It stands aside for such a tail if that override is known to have given something up. Reports carry that number, since a returning server need not read the store.
A replica with an uncommitted tail takes no entries of a new override until a report has shown it the cut. An override that loses something does not count on such a server to follow.

**Test.** `replica: eras::a_disk_that_was_passed_over_keeps_saved_entries_…`, for a server that restarts and one that was only out of reach, by entries and by a checkpoint.

**Cost.** One more exchange of reports after an override.

**What is left** is part of [the marks' window](bug-restored-disks-go-back-in-time.md). A shard confirms a batch only after a later entry, and each disk that has that entry knows the batch to be committed.
So the server must have died between those two entries, every disk with the second must be lost, and no mark may show the loss. Disks and store are then just as after a leader's death, when nothing was confirmed.
`a_passed_over_disk_keeps_its_tail_though_no_mark_…` is expected to fail. Marks name only the latest override that lost something, so the same goes for a server that was away through two.

To copy the tail to a file was not built. It is of no use without the state before it, so each dead leader that returns after an override would have to keep a whole copy of its shards.
