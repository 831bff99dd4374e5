# A job's unread output turned a warning into an eviction

**How it showed.** Found by a tester of jobs. The job's standard error was a full pipe, and the store was away for a second. The job was evicted, with status 125.

**Cause.** The daemon wrote its log from whichever thread had something to say, here an upload's. The supervisor's own messages could likewise hold up the end of the job and its save.

**Fix.** A job's daemon logs through a queue of 4,096 lines, drops what does not fit, and later says how much. So does a machine's mount, unless it logs to a file, which should have the last lines before a crash.
The supervisor waits for its messages only once the work is saved and the daemon has left.

**Test.** `jobs::a_job_is_ended_and_saved_though_nobody_reads_its_standard_error`

**Cost.** A kill loses the lines in the queue, and so does an end whose reader is 10 s behind.
