# The benchmark called an eviction's loss a wrong answer

**How it showed.** Two runs of af270e7's farm, each with thousands of evictions, reported one wrong answer. With its threads starved, a later build reported 7 in 18 evictions.

**Cause.** One session inspects another's unsaved directory. If the owner has been evicted, names are rightly missing. The finding was judged before the owner had heard of that.

**Fix.** The owner syncs first. A finding counts as a failed call only if that sync reports a loss, and the benchmark fails either way. In 279 forced evictions there were 115 findings, and a loss each time.

**Test.** None in `make test`: it takes starved threads. **Cost:** none.
