# Merely reading a program kept other mounts from writing it

**How it showed.** Found by a tester of real programs. `cp` over a large program gave `ETXTBSY` while another mount had it open for reading, as `tar` does.

**Cause.** A position-independent program has a library's ELF type, and only that was looked at.

**Fix.** A file whose dynamic section has `DF_1_PIE` is no library. `PT_INTERP` would be quicker to find, but libc has one too. A 32-bit file, or one whose tables can't be made out, still counts as a library.

**Test.** `open_files::a_position_independent_program_that_another_mount_only_reads_can_be_overwritten_unlike_a_library`.

**Cost.** Two more small reads at each `open` of a large library, of which the first time one may go to the store.
