# A job got a part of a cache that was being removed

**Found by** a tester of whole trees. Jobs ran with 210 of 30,000 files beside `rm -rf`, and gave 0.

**Cause.** Whatever still had its name counted as whole.

**Fix.** After the clone, the daemon lists the original's directories again, and the job starts over if a name has gone. A short clone may fall between two steps of a removal. So if a directory has been changed in place in the last 2 s, the daemon waits for the rest of that time and looks again. A published version never waits, since its directories' mtimes differ from their ctimes.

**What is left.** A removal that is killed, or stands still for all of the clone and 2 s, leaves a tree that is taken for a version. Its calls are the same as those of somebody who prunes the cache on purpose. A count of entries in each published version would tell that it has been changed, but would then throw a whole cache away for one pruned file.

**Cost.** One more listing of each directory, from the cache. Up to 2 s for a cache that has just been filled by hand.

**Test.** `an_inspection_finds_that_an_original_has_lost_a_name_since_its_clone`, `a_copy_starts_over_only_if_its_version_may_have_been_removed`.
