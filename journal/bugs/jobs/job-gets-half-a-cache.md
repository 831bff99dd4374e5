# A job got a part of a cache that was being removed

**Found by** a tester of whole trees. Jobs ran with 210 of 30,000 files beside `rm -rf`, and gave 0.

**Cause.** Whatever still had its name counted as whole.

**Fix.** After the clone, the daemon lists the original's directories again, and the job starts over if a name has gone. A short clone may fall between two steps of a removal. So if a directory has been changed in place in the last 2 s, the daemon waits for the rest of that time and looks again. A published version never waits, since its directories' mtimes differ from their ctimes.

**Cost.** One more listing of each directory, from the cache. Up to 2 s for a cache that has just been filled by hand.

**Test.** `an_inspection_finds_that_an_original_has_lost_a_name_since_its_clone`, `a_copy_starts_over_only_if_its_version_may_have_been_removed`.

## A removal that is killed or stalls

**Found by** a tester of that fix. A removal that was killed, or stood still for all of the clone and 2 s, left a tree that was taken for a version.

**Cause.** Its calls are the same as those of somebody who prunes the cache on purpose, so no look can tell the two apart. We had chosen to trust both.

**Fix.** Neither is trusted now, since an empty cache is always a right answer and a part is not. A publication records the number of its entries in `trusted.deputy.entries` on its top, before the sync that precedes the exchange (`filesystem/src/requests/bulk/versions.rs`). A clone that finds fewer, and has had no failure, is undone. The job starts empty, and its own publication mends the cache. The value names its inode, so a copy of a version may be pruned.

| Not taken | Why |
|---|---|
| Fail the job | Every job would fail until somebody had finished the removal |
| A digest of all names | A rename or an addition in place would throw the cache away too |
| A hidden attribute | It would take a new call of the client core, for one value that only root can set anyway |

**Cost.** A cache that is pruned in its shared place is thrown away. One more attribute for each version, which root can list.

**What is left.** A cache that was filled by hand, or published by an older build, has no count. Its remains are the very tree that a smaller fill would have made. Entries that are added in place hide as many that are gone.

**Tests.** `cache_versions::a_job_gets_none_of_a_published_cache…`, and `a_cache_may_be_pruned_by_a_job…`.
