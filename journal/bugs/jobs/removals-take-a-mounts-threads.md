# One user's removals took all of a mount's descriptors

**Found by** a tester who followed the journal's leads.

**How it showed.** With the store away, 2,500 removals waited for their user's job. The machine's mount went from 23 threads to 2,050, ran out of descriptors, and failed another user's command.

**Cause.** Each removal had a connection to the job's daemon, and a thread to wait on it.

**Fix.** Each side gets one request at a time, which serves all who have asked before it began. A full queue at that side is now waited for. It used to refuse the removal.

**Cost.** A removal that comes during another's request waits for two.

**Tests.** `edges::many_removals_that_wait_for_one_job…`.
