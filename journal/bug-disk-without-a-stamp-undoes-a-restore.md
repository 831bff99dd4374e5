# A disk without a stamp undid a restore

**Found by** a tester of the operator's tools.

**How it showed.** A server got an empty disk while the store was lost, and caught up. The operator restored the store and the other two disks. The cluster was healthy, with the files of the lost time, and deleted the restored packs.

**Cause.** A server got [its stamp](bug-old-copy-of-the-store.md) only by writing marks. With none, or one from before the backup, the store had nothing against its disk, and its log was the longest.

**Fix.** While its looks at the store fail, a server keeps its peers' latest stamp on its disk too. Its next start needs the store to have both.

**Test.** `server: restores::a_disk_that_caught_up_without_the_store_…`

**Cost.** If a peer was on a copy of the store just then, a restart before the store is back needs `accept-store`.

**What is left.** A disk whose file `stamp` is damaged or missing passes for one of format 7, which has none. To demand vouching for those was not built: a cluster's only server has nobody to ask. A server that can read the store but not write to it borrows nothing.
