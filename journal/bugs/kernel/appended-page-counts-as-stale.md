# Stores to a page that the mount had just appended were refused

**How it showed.** Found while testing the fixes, with no fault. Mount b cut a file, and later read it. Mount a appended whole pages through the page cache, and stored to one. That was a loud loss.

**Cause.** Without the right to write, an append goes to the true end, and the core does not learn whether the kernel's pages are there. So their bytes stayed marked as stale from the cut, and being cached they were never read again.

**Fix.** If it has landed where the kernel put it, the mount reads those bytes from the core as it would to fill the pages.

**Test.** `sizes::a_store_to_a_page_that_was_appended_after_another_mounts_cut_is_saved`

**Cost.** One more call in the mount for such an append.
