# A lookup hid the times of a finished directory

**How it showed.** In the simulator, `stat` showed the present as the mtime of a directory whose writers had all synced. That lasted for under a second.

**The cause.** A lookup that expects to create asks to write its name. The leader began to recall the directory's only writer for it, and marked the directory as changing. Then the lookup did with a right to read.
Only a sync by a writer of names ends that mark early, and there was none.

**The fix.** A lookup that meets a writer of the whole directory leaves no such mark. If it does get its name, that right shows that the directory is changing.

**The test.** `a_lookup_that_never_gets_to_write_leaves_a_directory_its_true_times`.

**What it cost.** Nothing that the scenarios' counts of round trips show.
