# A program that nobody had written got `SIGBUS` after two evictions

**How it showed.** Found by a tester of [the fix before](overwritten-library-keeps-its-pages.md). A mount was evicted and came back, another replaced a program that it was running, and it was evicted again for 30 s.

**Cause.** After one eviction a program kept no writer out for the rest of its life, so every recall took its pages, also that of a rename over it. The nameless file was freed during the second absence, and its pages had been all that was left.

**Fix.** A program keeps writers out again once its right is back with the same extents, and nobody else has the file open for writing (`protect_programs` in `client/src/handles/mod.rs`). The simulator's oracle allows that `ETXTBSY` for as long as the descriptor is open.

**Test.** `open_files::a_library_that_nobody_has_touched_during_an_eviction_keeps_writers_out_again`. Its neighbour, in which the library is overwritten, now opens the writer during the eviction.

**A suspicion that was wrong,** by reading: that a compaction would pass for a rewrite. It keeps a pack's name and offsets, and changes no extent.
