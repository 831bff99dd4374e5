# An append was answered and never written

Found by a tester who read this journal, and then reproduced.

**How it showed.** A program lost the last buffer of an append of 257 pieces while that was under way, and got a short count. Its next append succeeded, and was not in the file.

**Cause.** The mount [writes all the pieces with the first part](append-of-many-pieces.md), and took the thread's next request at that offset for the rest.

**Fix.** A request counts as the rest only if it has those very bytes, or [is known to be a later part](append-is-torn-with-a-full-count.md). If that can't be told, it gets `EBUSY`.

**Test.** `vectors::an_append_is_written_after_one_that_lost_its_buffer_between_its_parts`.

**Cost.** None. The file still has the whole of the first append, which is more than that call has counted.
