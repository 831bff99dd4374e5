# A mapped file that only grew gave `SIGBUS` (half open)

**How it showed.** Found by a tester of mappings, with no fault. One thread extended a file with `ftruncate`, three stored below its end, and one called `stat`: 26 to 42 `SIGBUS` in 10 s.

**Cause.** The `stat` put the size in doubt, so the extender counted as cutting the pages to the old end. It slept on the last page, whose fill waited for it, and was refused until the kernel gave up.

**Fix.** A truncation does not count so if the kernel has the size that the file had just before, under the same right (`serve/src/server/attributes.rs`). It then zeroes only what is zero in the file too. Two runs had no `SIGBUS` in a million stores.
Raising the kernel's size before the answer also ends them, but lets a store past the old end show. The last page can't be dropped first, since a truncation holds up write-backs.

**Test.** `doubts::stores_below_the_end_of_a_file_that_only_grows_all_succeed_beside_a_stat`.

**Cost.** One more call to the client core for each truncation of a file that may have stores.

**Still open.** A mapping of a log that several mounts append to gives `SIGBUS` now and then, if its own mount appends too. There the sleeper is filing a size that is old already, and would really zero bytes.
Not tried: have each round raise the size before its `stat`, where no descriptor can store.
