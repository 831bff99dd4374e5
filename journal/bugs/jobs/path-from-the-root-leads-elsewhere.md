# A path from the root led to another tree after a move above a mount's top

**Found by** a tester of jobs: `deputy remove /team/build` deleted `/archive/build`. A tester of clients saw `du` show another tree.

**Cause.** The table of mounts has the path that the kernel last knew, and a mount of a subdirectory never looks its top up again.

**Fix.** The command asks the mount for the present path of its top. That checks the old one, or else finds the new one by parents and checks that.

**Cost.** One more request for a mount of a subdirectory.

**Test.** `a_path_from_the_root_goes_by_where_a_mounts_top_is_now`.
