# A crash leaked log files for good (P5)

**How it showed.** After each of a few kills under churn, a server's log directory kept some more files of 32 MiB that nothing ever deleted.

**Cause.** The log engine keeps a few dead files for reuse, under their old names, and deletes those after them. It renames them only when it is closed. After a crash
it finds a gap in the numbers, and forgets the files before that without deleting them.

**Fix.** Once the engine has opened, the server deletes every file before the last gap, in each of the engine's three series (`forgotten_files`). A log that is found damaged is still set aside whole.

**Test.** `dead_files_that_a_crash_left_before_a_gap_are_deleted`.

**Cost.** None.
