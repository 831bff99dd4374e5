# A read gave `EIO` if its descriptor was closed meanwhile

Found by a tester of [the fix for failed looks](failed-look-loses-a-read.md).

**How it showed.** While any file of the mount was mapped for stores, one thread closed the descriptor that another was reading. Linux lets such a read complete.

**Cause.** To know which part of a buffer a request fills, the mount reads the descriptor's offset. Every failure of that had become an error.

**Fix.** It is one only if some buffer lies in a writable shared mapping of this mount.

**Test.** `read_buffers::a_read_into_private_memory_outlasts_the_close…`.

**Left.** Such a read into such a mapping still gives `EIO`, since its bytes can't be placed.
