# Which S3 services keep what they confirm

**The problem.** The guide warned only of Garage. MinIO, as it is installed, also took back synced files at a power cut, and they gave `EIO`. [No request](../bugs/contents/garage-loses-objects-at-a-power-cut.md) shows whether a service has synced, so only its settings can help.

**The test.** The service has an ext4 of its own, on a loop device. A mount writes files of 200 KB, and syncs each. After two or three seconds the service is stopped, its file system is shut down without flushing, and it is killed. Both are started again. The cluster must come back by itself, and another mount must read the last ten synced files. A run ends at its first failure.

| Service | Settings | Cuts | Files synced | Result |
|---|---|---|---|---|
| Garage 2.5.0, LMDB, one node | both fsync settings, `chattr +S` | 8 | 312 | held |
| The same, three nodes, all cut | the same | 8 | 100 | held |
| MinIO 2025-01-20, one drive | none | 3 | 310 | the last file gave `EIO` |
| | `dirsync` | 32 | 3,424 | held |
| SeaweedFS 4.18, one node | none | 1 | 60 | the cluster's marker was missing |
| | `dirsync` | 1 | 37 | the same |
| | `fs.configure -fsync` for the bucket | 1 | 40 | the last marks were missing |
| | `sync` | 24 | 1,367 | held; it serves again after 13 s |

**A wrong guess** was that SeaweedFS's own switch would do. What else it leaves unsynced was not traced. Its filer had the default database.

**The choice.** The guide names these three, each with the settings that held, and no other. AWS and Ceph could not be tested. Nor were XFS, and MinIO or SeaweedFS on several nodes.
The tests and the benchmark scripts start only Garage, with those settings. `s3::a_garage_with_the_guides_settings…` cuts the power of its metadata in every run of the tests.
