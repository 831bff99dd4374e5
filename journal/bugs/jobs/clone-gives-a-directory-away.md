# Root's clone gave a user a copy of root's private directory

**Found by** a tester of whole trees. The user renamed that directory during the clone, and put a file in its place.

**Cause.** The clone listed the old inode, and took the owner and mode from whatever had the name.

**Fix.** A directory must still be the listed inode, or else its entry fails.

**Cost.** None.

**Test.** `a_clone_gives_no_directory_the_mode_of_a_file_that_has_taken_its_name`.
