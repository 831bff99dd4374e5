# A move across a quota's edge lost a synced file

**Found by** a tester of jobs.

**How it showed.** On one mount, `mv` took a file out of a directory with a quota. The mount died 1 to 3 s later, and the file was on neither side.

**Cause.** `EXDEV` made `mv` copy. The removal was on another shard, and its batch had no bytes, so it left two seconds before the copy's.

**Fix.** [The rule for moves across edges](../../decisions/jobs/moves-across-edges.md), which has the costs and what lost. The removal's batch is held behind its writer's work under any other quota.

**Tests.** `sim: edges`, and `edges::a_file_that_is_moved_through_a_mapping_across_the_edge_of_a_quota…`.
