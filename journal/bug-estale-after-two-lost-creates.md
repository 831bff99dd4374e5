# `open` with `O_CREAT` gave `ESTALE`

**How it showed.** Found by a tester of the clients. Users on three mounts opened and removed one lock file as `flock` does, and about one open in a hundred failed.

**Cause.** If the name appears after the kernel's lookup, the mount opens the file itself only in a plain case. Otherwise it has the kernel look again, which that does only once. Plain meant that the caller could both read and write, whatever it had asked for. The simulator's oracle had the same rule.

**Fix.** Only what the call asks for counts. The oracle demands that too, and so no longer allows the needless refusal.

**Test.** `permissions::an_open_that_only_reads_and_keeps_losing…`

**Cost.** None.

**Still open,** if the race is lost twice and the name is a symbolic link, a FIFO, a stranger's file in a sticky directory, or one that the mode alone does not open. The kernel must decide those. A lookup that took the name's right on the second pass might cure it, and was not tried.
`nor_does_one_that_the_mode_forbids_give_estale` is expected to fail.
