# Publishing a cache lifted its quota

**Found by** a tester of plain use, whose job put 6 MiB into a cache of 1 MiB.

**Cause.** The quota left with the old directory.

**Fix.** The new version gets the same limits while it is still empty.

**Cost.** One more wait for a save, for a cache with a quota.

**Test.** `a_caches_new_version_has_the_quota_of_the_old`.
