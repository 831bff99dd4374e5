# A read of a lost file gave `ESTALE` instead of `EIO`

**How it showed.** Found by checking a record against the promises. It took a descriptor of a file whose making was lost. Nothing was silent.

**Cause.** The kernel asks for attributes before a read, and the inode had gone, so the descriptor was never looked at.

**Fix.** Then it is. `fstat` still gives `ESTALE`, since its request names no descriptor: `so_does_an_fstat_of_that_file` is expected to fail.

**Test.** `open_files::a_read_of_a_file_whose_making_was_lost_gives_eio`

**Cost.** None.
