# `rm -rf` of five million entries took hours

**Found by** a study under stress.

**How it showed.** A fresh mount removed 323 files a second, with one query for each.

**Cause.** The directory alone was over the cache's limit, so it went as soon as no call waited for it, as just after its listing. A shard sends no directory of that size for a lookup, so each name took a query.

**Fix.** The large directory that was last used stays, until it has been idle for ten seconds. In the first 30 s the same run then removed 3,149 a second, with one query for 86. Both ran on three busy cores, with a test build.

**Test.** `sim: bulk::a_directory_that_fits_in_no_cache…`

**Cost.** A mount's cache can stay over its limit by one directory. A program that pauses for ten seconds is slow again, until it lists the directory anew.

**Left.** The spared directory still counts towards the cache's excess, so all else is released each time. Leaving its weight out is yet to be tried.
