# In a job, `fstat` showed a copy's size before `read` could

**Found by** a tester of claims. The `read` found the file empty in 30 of 5,000 rounds.

**Cause.** The kernel takes the new size only with the copy's answer, but fills a `stat` from the reply. Only writes hid that.

**Fix.** Copies and allocations note the attributes from before, as writes do.

**Cost.** One more look at the client core's cache for each.

**Test.** `a_read_finds_what_a_stat_has_shown_of_a_copy`.
