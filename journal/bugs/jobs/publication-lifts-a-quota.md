# Publishing a cache lifted its quota

**Found by** a tester of plain use, whose job put 6 MiB into a cache of 1 MiB.

**Cause.** The quota left with the old directory.

**Fix.** The new version gets the same limits while it is still empty.

**Cost.** One more wait for a save, for a cache with a quota.

**Test.** `a_caches_new_version_has_the_quota_of_the_old`.

**Still open.** A quota on a directory within the cache is lifted, as a tester of whole trees found. The clone would have to look up the old version's directory for each that it makes. `a_quota_on_a_directory_within_a_cache_outlasts_a_publication` is an expected failure.
