# W3: a file that its directory left behind lost its order

**How it showed.** `DONE` was saved without the earlier write to a file beside it.

**The cause.** The directory's relocation waited for over half a second, and another mount wanted the file. Narrowing found no waiting record that changed the file, and handed it over ahead of the move.
The grant said that it was not remote, and nothing ever said otherwise. So that mount held no later change behind its writes.

**The fix.** A move needs the whole right on each inode that it leaves behind, subdirectories too (`client/src/recall/narrow.rs`). A flush still passes, since a glimpse is not kept.

**Test.** `sim: spreading::a_file_that_is_wanted_while_its_directory_moves_keeps_its_order`.

**The judges.** The oracle's rule of order fails that scenario without the fix. Random seeds hardly get there: the rival must reach the file by an open descriptor, since its name is in mid-move; it must do so after
half a second of a stalled move; and later it must write, signal and have that one upload be slower. So it takes the aimed scenario.

**What it cost.** Whoever needs a right on such a file waits for the move, as for the directory itself.
