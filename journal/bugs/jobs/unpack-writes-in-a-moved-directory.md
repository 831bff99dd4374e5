# `deputy unpack` replaced files in a directory that had been moved out of DIR

**Found by** a tester of whole trees, with a piped archive that stalled.

**Cause.** It kept the numbers of the last member's directories.

**Fix.** It keeps their routes, and follows a member's path anew if one has broken. A directory that has gone by the end fails to get its attributes, as with tar. See [routes](../../decisions/jobs/routes.md).

**Cost.** The rule's.

**Test.** `an_unpack_changes_nothing_in_a_directory_once_that_has_lost_its_name`.
