# An edited file was lost in a move out of a job

**Found by** a tester of jobs.

**How it showed.** `sed -i f; mv f ../results/`, or `gzip` and `mv`, on a synced file. If the job's daemon died 1 to 3 s later, no version was left.

**Cause.** The removal of an unsaved inode waited for nothing. But that inode had replaced the saved one, in the same batch.

**Fix.** [The rule for moves across edges](../../decisions/jobs/moves-across-edges.md), which has the costs and what lost. While a removal of something saved is unsaved, no inode is exempt. Truncations, replacements and punched holes had no wait at all, and follow the same rule now.

**Tests.** `edges::an_edited_file_outlives…`, and the three after it. `sim: edges`.
