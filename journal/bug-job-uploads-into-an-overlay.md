# A job that was started below an overlay uploaded into that

**Found by** a tester of the clients.

**How it showed.** A sandbox covered a directory store with a throwaway overlay, and started a job. Its `fsync` succeeded, its status was 0, and other mounts got `EIO`.

**Cause.** A job's daemon finds the store in its caller's mount namespace. The overlay shows the marker and the newest marks from below, so it passes every check.

**Fix.** A job that finds the store on an overlay starts only if the machine's mount finds it on the same one. To refuse all overlays would stop a cluster that lives in one container.
To compare the store's inode at each start would fail or hang jobs while the store is away or being moved.

**Test.** `jobs::a_job_starts_below_an_overlay_on_the_store_only_if…`

A tester of that fix passed it with an overlay on only the cluster's own directory. The check now looks there: `no_job_starts_below_an_overlay_on_its_clusters_part…`.

**Cost.** None where no overlay is mounted. Elsewhere a store that hangs delays a job's start by 2 s.

**What is left.** `deputy mount` has no other mount to compare with. Below such an overlay it too saves into that. So does a job, by reading, if the overlay covers only one shard's directory.
