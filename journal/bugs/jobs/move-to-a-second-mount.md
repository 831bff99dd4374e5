# A job's move to a second mount lost a synced file

**Found by** a tester of the clients.

**How it showed.** A worker had two mounts of one cluster. A job moved a file between its directory and the other mount, and the receiving daemon died.

**Cause.** Links were kept apart for each of the machine's mounts.

**Fix.** For a writer that is a job, a side looks among the other mounts' links too. [The rule](../../decisions/jobs/moves-across-edges.md) says why not for a session.

**Cost.** One `stat` for each removal or rename in a job, and a listing for each other mount that has unsaved work.

**Tests.** `edges::a_job_loses_no_file_that_it_moves_to_or_from_another_mount…`.
