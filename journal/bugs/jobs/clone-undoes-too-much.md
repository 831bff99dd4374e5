# A clone that started over removed others' files

**Found by** a tester of whole trees, who moved synced files into the copy, or gave them its name, while the original was replaced.

**Cause.** The undo was a whole removal of the copy's name.

**Fix.** The daemon remembers each inode that it has made, with its size and mtime, and does the undo itself in the same conversation. The core compares those in the attempt that unlinks. What is another's, or has been written to, stays, and the command fails.

**Considered.** Cloning under a hidden name would need no such record, but a killed command would leave that behind for good.

**Cost.** About 40 bytes for each entry while a clone runs.

**Test.** `the_undoing_of_a_clone_spares_what_another_client_has_put_or_written_there`.
