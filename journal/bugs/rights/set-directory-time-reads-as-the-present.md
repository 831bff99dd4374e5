# W9: an mtime that was set on a directory read as the present

**How it showed.** One mount set a directory's times twice within a second, and another looked in between. For seconds the others then showed the present, and one link.

**The cause.** A busy writer that is watched shares its directory, which then counts as changing. Any change counted as being busy, setting the times too.

**The fix.** Only changes of names count, and setting the mtime forgets those before it. So the usual order of `tar` and `rsync`, names and then times, reads back too.

**Test.** `sim: dir_times::a_time_that_is_set_reads_back_however_closely_another_watches`. The oracle lets a directory that others use show the present, so only that test says when it must not.

**What it cost.** Nothing to speak of: such a writer is flushed for each look, and shares with its next name.
