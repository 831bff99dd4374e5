# A disk that an override has passed over drops its last half second (open)

**How it showed.** Found by a reader of the journal, and staged. If all that an override gave up was saved in a server's last half second, that server follows the new history when it returns, and overwrites it.

**Cause.** A replica stands aside only for entries that its disk knows to be committed, and that knowledge is written late.

**Tried.** It stood aside whenever its log was ahead of an override's cut. The staged case then held. But a leader that dies under load has such a tail with nothing confirmed in it, and looks the same.
Six of the protocol's tests of overrides then left servers aside for good, each of which an operator would have to replace. So that was undone.

**Left to try.** Copy the tail to a file before it is cut, or stand aside only if the override is known to have given something up.

**Test.** `replica: eras::a_disk_that_was_passed_over_keeps_saved_entries_…` is expected to fail.
