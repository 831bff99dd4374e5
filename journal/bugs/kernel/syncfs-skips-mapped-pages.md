# `syncfs` succeeded over stores that had not been written back

**How it showed.** On Linux 7.3, a program stored into 4,000 mapped files and called `syncfs`. Another mount then found over 1,300 of the stores missing, and 768 fewer after each further call. A crash would have lost them.

**Cause.** Newer kernels skip the pass of `syncfs` that waits for FUSE's pages (`SB_I_NO_DATA_INTEGRITY`). The pass that is left gives way once 768 requests are under way. The test had 200 files, and the simulator has no such pass.

**Fix.** Before it saves, the mount has each file that may be mapped written back, as it already did where `syncfs` comes as a flush. If it can't reach the file by its path, it drops the file's pages, which writes them back too.
A higher congestion threshold would only have moved the limit.

**Test.** `syncfs::so_they_are_when_the_kernel_finds_the_mount_congested`, which sets that threshold to zero.

**Cost.** A few requests in each `syncfs` for each file that is open for both reading and writing, and a wait for any write to it that is under way.
