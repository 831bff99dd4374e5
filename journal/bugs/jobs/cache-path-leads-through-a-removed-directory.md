# A cache with `..` in its path was not published

**Found by** a tester of whole trees, who started a job with `--cache ../cache:c` and then removed the working directory. It came with [the check for a moved cache](publication-replaces-a-moved-cache.md), and was never released.

**Cause.** That check followed the whole path again, into the working directory and out of it.

**Fix.** The path is resolved up to its last `..` when the job starts. The rest is still followed anew, so a symbolic link there that has been pointed elsewhere keeps the old target from being replaced.

**Cost.** None.

**Test.** `a_cache_is_published_though_the_directory_that_its_path_leads_out_of_is_gone`.
