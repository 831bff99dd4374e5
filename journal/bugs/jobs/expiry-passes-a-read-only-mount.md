# A user had expiry delete files that its sandbox had read-only

**Found by** a tester of whole trees and one of jobs, as a variation of [the sealed tree with a mount point](sealed-tree-with-a-mount-point.md).

**Cause.** Linux lets a directory above a mount point be renamed. The user moved it into a kept tree, and the cluster emptied that user's directories there, since it knows of no mounts. A move into a cache's SRC during a job, or into `.deputy-old-N`, did the same.

**Fix.** One rule, in `client/src/ops/kept_trees.rs`: an expiry begins only on an empty directory, and no directory comes below it with its mover's mounts in it.

- The client core refuses a directory's move into a kept tree. It has climbed that lineage already, to look for a cycle. The mount then reads the caller's table of mounts, and gives `EXDEV` or calls again. The kernel's lock for renames is held throughout, so nothing moves into that directory between the look and the change.
- A caller in a user namespace can `chroot`, and so shorten its own table. For it, all namespaces are searched.
- A job's keeper saw that its directory was empty, and had it kept later. The core now checks that as it sets the expiry.
- A cache's `.deputy-new-N` was renamed to `.deputy-old-N`, which ended its expiry, and then got another. Anything could be moved in between. The two are now one change, which fails if the expiry has been ended.
- If a user's view has any mount on it, the keeper makes the exchange through that view and in that namespace. SRC then enters a kept tree like any other directory.

| Other way | Why not |
|---|---|
| `EXDEV` for every directory that a user moves into a kept tree | `rename` would fail where nothing is at stake, and `mv` would copy a sealed tree. A container's root would still get through |
| Look for mounts in SRC before the exchange | A rename can come between the two |
| Tell the servers of the mount points | They come and go with no call to the mount, and on every machine |

**Cost.** A directory's move into a kept tree reads one table of mounts, or all of them from a user namespace. The look went by the directory's name alone, which [stopped plain publications](namesake-stops-a-publication.md). A sandbox's publication is work on the machine's mount, and syncs that.

**Not covered.** A program outside the sandbox may remove or replace a tree into which the user has moved such a directory, as on any file system. Another machine's job with that cache is such a program.

**A gap in that fix,** found by a tester of its mends. A job's own mounts did not count, even if one had been remounted read-only or had a read-only mount on it. They now do, by name: `a_jobs_mount_that_protects_something_keeps_its_parent_out_of_a_kept_tree`.

**Tests.** `a_users_keep_spares_what_that_user_has_mounted_read_only`, and `sandboxes::a_cache_into_which_a_sandbox_has_moved_its_mount_is_not_replaced`.
