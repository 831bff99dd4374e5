# A move through mappings lost a file

**Found by** a tester who followed the journal's leads.

**How it showed.** A program mapped two copies in a job's directory. It filled each and removed its original. The job's daemon died, and the second file was on neither side.

**Cause.** The first removal had the job save, which took the writer's link away. A store makes no new one.

**Fix.** [The rule for moves across edges](../../decisions/jobs/moves-across-edges.md), which has the costs and what lost. A file that is open with `O_RDWR` keeps its opener's link. At a job's end the link goes, unless a write-back has come too late.

**Cost.** Such an `open` gives `ENFILE` if no link can be made, as when `/run` has no inode left.

**Tests.** `edges::files_that_are_moved_into_a_job_through_mappings…` and `a_file_that_is_open_when_its_job_ends_well…`.
