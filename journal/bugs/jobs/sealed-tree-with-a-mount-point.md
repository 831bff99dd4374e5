# A user had the cluster delete files that its sandbox had read-only

**Found by** a tester of jobs, with `deputy seal DIR; deputy remove DIR` around a read-only bind mount.

**Cause.** The tree was doomed before the walk met the mount point, and the cluster knows of no mounts.

**Fix.** A command also notes the directories above each mount point. It neither seals nor dooms one of those.

**Cost.** Such a tree must be unmounted in first.

**Test.** `no_tree_is_sealed_or_left_to_the_cluster_with_a_mount_point_in_it`.
