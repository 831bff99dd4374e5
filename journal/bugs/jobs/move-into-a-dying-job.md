# A sidecar's move into a dying job lost the files

**Found by** a tester of jobs.

**How it showed.** `mv` had copied 2,000 synced files into the directory of a `deputy run`, whose daemon then died. Its first removal failed, and nearly all the others succeeded.

**Cause.** A lost link refused removals only while the job's record was there, and `deputy run` removes that within milliseconds. A look at the link that failed counted as its absence. A later job in the same directory took the link over, and so forgave the loss. And `deputy remove --force` asked no side at all.

**Fix.** [The rule for moves across edges](../../decisions/jobs/moves-across-edges.md), which has the costs and what lost. The link stays until its writer has no process left. `deputy job finish` replaces it with a list of the writer's processes that have not heard. A forced removal passes over only the jobs in its own tree.

A tester of this fix removed the dead job's directory by force, after which `deputy job finish` could not find it, and the session stayed refused for life. That removal now counts as hearing. And where `job finish` finds no job, it reports all of its caller's lost links (`a_session_whose_lost_job_has_been_removed…`).

**Cost.** A long-lived process that shares a session with the one that finished the job stays refused, until it runs `deputy job finish` itself.

**Tests.** `edges::a_copy_that_was_lost_with_a_job…`, `a_forced_removal_passes_over…`, `a_removal_through_su…` and `a_jobs_removal_outside_its_directory…`.
