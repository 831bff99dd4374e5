# Polling for an absent name kept a quiet directory's times at the present

**Found by** a tester of the newest fixes. Earlier builds have it too.

**How it showed.** Three mounts changed shared directories, stopped without a sync, and called `stat` on one absent name every 0.3 s. In 8 rounds of 11, some directory showed the present as its mtime for as long as that went on. Without the polling all settled in about 4 s.

**Cause.** A mount that has been creating there takes a lookup for the start of a create, and gets the right to write that name. Each later lookup counts as a use of the right, so it is never given back. A directory with a writer counts as changing.

**Fix.** A lookup that finds nothing is no use of a right to write, so that goes back 2 s after its last change. If it was being polled and no other is in use there, the directory counts as finished, as after a sync: the next lookup asks only to read.

**Not chosen.** To count no lookup at all as a use. A job that reads its own files in a shared directory would then lose its prefix 2 s after its last create, and need a query for each name. So by reading, a lookup that finds its name still keeps the right, and the times at the present.

**Cost.** The first create after such polling takes one more round trip.

**Test.** `dir_times::true_times_come_back_while_former_writers_poll…`
