# Parallel unpacks removed each other's directories

**Found by** a tester of contents, in up to a quarter of the tries with four archives.

**Cause.** A directory that appeared between the lookup and the `mkdir` was removed as being in the way.

**Fix.** A member that loses such a race begins again, up to 16 times, and a directory member never removes a directory.

**Cost.** None.

**Test.** `an_unpack_keeps_the_directories_that_another_client_makes_beside_it`.
