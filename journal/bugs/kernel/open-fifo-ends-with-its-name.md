# An open FIFO gave `ESTALE` soon after its removal

**How it showed.** After `mkfifo p; exec 3<>p; rm p` and 10 to 25 s, `fstat` gave `ESTALE`, and so `cat <&3` failed. It took no fault, and one mount.

**Cause.** The kernel opens a FIFO without a request, so the client did not know that it was open, and let the orphan go. The simulator has no FIFOs.

**Fix.** The kernel does ask for the attributes first. From then until it forgets the inode, the mount has the FIFO open in the core (`filesystem/src/requests/fifos.rs`). So it is pinned like any file, also against another mount's removal.

**Test.** `open_files::an_open_fifo_outlives_its_name_whichever_mount_removes_that`.

**Cost.** A `stat` of a FIFO takes the right to read it. One that another mount has removed keeps its inode until each kernel that has seen it looks the name up again, or drops it.

**Not covered.** A removed directory, or a file that is held only by `O_PATH`, still gives `ESTALE` after that time. The same cure would pin every inode that a kernel has, and keep removed files' contents.
