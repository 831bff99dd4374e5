# Polling for an absent name keeps a quiet directory's times at the present (open)

**Found by** a tester of the newest fixes. Earlier builds have it too.

**How it showed.** Three mounts changed shared directories, stopped without a sync, and called `stat` on one absent name every 0.3 s. In 8 rounds of 11, some directory showed the present as its mtime for as long as that went on. Without the polling all settled in about 4 s.

**Cause.** A mount that has been creating there takes a lookup for the start of a create, and gets the right to write that name. Each later lookup counts as a use of the right, so it is never given back. A directory with a writer counts as changing.

**No fix was tried.** A right to write would have to lapse by its last change, not its last use, and the next lookup would have to ask only to read. A sync by the polling mount gives such names back.

**Test.** `true_times_come_back_while_former_writers_poll…` is expected to fail.
