# A user has expiry delete files that its sandbox has read-only

**Found by** a tester of whole trees and one of jobs, as a variation of [the sealed tree with a mount point](sealed-tree-with-a-mount-point.md). It is open.

**Cause.** Linux lets a directory above a mount point be renamed. The user moves it into a kept tree, and the cluster empties that user's directories there, since it knows of no mounts. A move into a cache's SRC during a job, or into `.deputy-old-N`, does the same.

**A cure to try.** Give `EXDEV` when a caller without root renames a directory into a kept tree, so that `mv` copies with the caller's own view. `ensure_no_cycle` climbs that lineage already. A cache would still need a look at the job's namespace when it is published. Nothing has been tried.

**Test.** `a_users_keep_spares_what_that_user_has_mounted_read_only`, an expected failure.
