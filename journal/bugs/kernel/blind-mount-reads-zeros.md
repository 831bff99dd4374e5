# A mount that could not see its callers gave zeros to a `read`

**How it showed.** On a mount without `CAP_SYS_PTRACE`, a few reads in a million gave zeros, when a truncation there overlapped another mount's append.

**Cause.** Such a mount must refuse writable shared mappings. FUSE has one flag for all shared mappings of direct descriptors, so the mount kept the read-only ones by sending `O_RDONLY` reads through the page cache.
A cached read takes its page first and looks at the size after. The defences against that watch threads in `/proc`, which is what this mount can't do.

| Option | |
|---|---|
| More defences for cached reads | Each so far has closed one race and opened another |
| No cached reads on any mount | Before Linux 6.18 that takes all shared mappings from the machine's own mounts, and a JDK that is kept on one dies of `SIGSEGV` |
| **None on a mount that can't see its callers** | Taken. It behaves as on Linux 6.1, and the cure for its user is one capability |

**Cost.** There `MAP_SHARED` gives `ENODEV` even to read: Python's `mmap`, numpy's `mmap_mode="r"` and a JDK on the mount fail. Programs, libraries and private mappings work. The mount says so in its log and to systemd.

**Tests.** `unseen_callers::a_mount_that_cannot_see_its_callers…`. The race is too rare to test, so one shows that a `read` leaves no page.
