# Huge pages filled small servers

**How it showed.** With a limit of 1 GiB, a farm of 100 workers got `ENOSPC` while the trees took 8 to 31 MiB. At 512 MiB a server stayed full long after files were removed.

**Wrong guesses.** That idle threads keep free pages, and that removals leave the table of inodes sparse. Both do, a little.

**Cause.** The allocator asks for huge pages, and gives each thread 4 MiB for each size of large buffer. All of that is resident as soon as one byte is touched, and the rule of 90% counts it.

| One run each | With huge pages | Without |
|---|---|---|
| The farm at 1 GiB: failed calls; peak MiB of the three servers | 2,660; 1,011, 283, 286 | 0; 535, 128, 130 |
| Empty files at 512 MiB: MiB of trees when full | 212 | 319 |
| Room came back | not within 30 s, at 186 MiB | at 307 MiB, which is the rule of 60% |

**Fix.** A server does without huge pages once it is within 4 GiB of its limit. Larger ones keep them, and their speed. Counting only live allocations would have let the process outgrow its cgroup.
