# An I/O error in a compaction of the log aborted the server

**Found by** the author of the compaction, by reading.

**Cause.** The log engine unwraps its errors there. So the server died of a panic that named no disk, and no test had shown what such a failure leaves.

**Fix.** The panic is caught, and nothing more is written. The server then stops as at any other failed write to its log, with status 1 and "the disk has failed". It can't go on, since the engine forgets what it was moving.

**Test.** `a_log_keeps_all_that_it_confirmed_when_any_one_change_to_its_files_fails` now compacts too, so each of those steps fails in turn, and the log must open whole.

**Cost.** None.
