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

## If no mark shows the loss

A shard confirms a batch only after a later entry, and each disk that has that entry knows the batch to be committed. If the server died between those two entries, every disk with the second is lost,
and no mark shows the loss, then disks and store are just as after a leader's death, when nothing was confirmed. Marks name only the latest override that lost something, so the same goes for a server that was away through two.

**Fix.** The report that shows such a cut has the host copy the shard to `passed-over/`, before the replica gets another message. A tail is of no use without the state before it, so the copy is a disk with checkpoint and log. If the copy fails, the replica stands aside.

**Tests.** `replica-host: overrides::*`. One goes back to the copy by a second override.

**Cost.** Each leader that dies under load and returns after an override keeps a copy of that shard until an operator removes it. Its replica answers nothing while it copies.

## The copy was not verified

Found by reading, and staged: a checkpoint that was damaged after the server had loaded it was copied as it was, and the copy then held nothing.

**Fix.** The copy is written from the replica's memory, and read back before it gets its name. Only to verify a copy of the files would have left the server aside, with the one good state in a memory that its restart clears.

**Tests.** `overrides::the_copy_of_a_passed_over_tail_is_whole_…`. It and the one before it follow the guide's steps for going back, which keep the other shards.

**What is left.** A server whose checkpoint is damaged before it starts has no state, and so no tail to copy.
