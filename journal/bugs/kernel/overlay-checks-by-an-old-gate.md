# Through an overlay, a user opened a file for writing after `chmod 444`

**Found by** a tester of the kernel's caches. The user had the file open for reading, and opened it again through `/proc/self/fd` seconds after the `chmod`.

**Cause.** For a check of access the mount makes up an ACL that decides alone, from the mode that the thread was last told. An overlay asks for that ACL with no getattr before it, so the mode was that of the earlier `open`.

**Fix.** What a thread was told counts only while the mount has seen no change of that inode's mode, owners or ACL. Otherwise the ACL is made from the current ones.
To let it count for one request only was not built: an `fstat` would have left it there for the next.

**Cost.** One more call of the client core, for a check that a change has overtaken.

**Test.** `an_overlay_goes_by_the_new_mode_when_a_file_is_opened_again…`.
