# A disk without a stamp undid a restore

**Found by** a tester of the operator's tools.

**How it showed.** A server got an empty disk while the store was lost, and caught up. The operator restored the store and the other two disks. The cluster was healthy, with the files of the lost time, and deleted the restored packs.

**Cause.** A server got [its stamp](old-copy-of-the-store.md) only by writing marks. With none, or one from before the backup, the store had nothing against its disk, and its log was the longest.

**First fix.** While its looks at the store failed, a server kept its peers' latest stamp on its disk too. Its next start needed the store to have both. That left four ways in:

| Way | Found by |
|---|---|
| A store that hangs fails no look for 60 s | A tester of the operator's tools |
| The peer that spoke last may lack the store too, and repeat an old stamp | The same |
| A store that can only be read fails no look at all | Reading |
| A damaged or missing file passed for that of format 7, which has none | Reading; a test then had that disk lead |

**Fix.** A disk borrows each peer's new stamps as it hears them, whatever the store does. It gives one back when a good store lacks it, and all when its server writes marks.
It keeps them twice, once in `log/`. If no copy is sound it borrows a stamp that no store has, so all that keeps a lost time out applies.

**Not chosen.** To let serving peers vouch for a disk with two damaged copies would need no operator. But they go only by eras, and that disk would then spread the lost time's roster.

**Tests.** In `server: restores`: `a_disk_that_caught_up_without_the_store_…`, `a_disk_that_a_restore_missed_…`, `a_disk_whose_server_could_only_read_…` and `a_right_disk_mends_…`. Also `stamps::tests::a_disk_has_all_its_peers_stamps_…`.

**Cost.** A disk with both copies damaged needs an operator. So does one that stopped within 1.5 s of hearing from a peer on a copy of the store, or while it lacked the store itself, and one whose peer's last marks are deleted while it is down.
A start looks for up to eight more objects, and syncs two more files.

**That fix had two bugs,** which a tester of it found. Both made good disks say that the store had gone back.

- The files grew in place, so a power cut could leave both with new bytes and the old size. They now have one sector each (`files::tests::stamps_outlast_a_power_cut_…`).
- A server lent the first stamp of a process, and was killed before its disk had that. Its next process went on from the disk's, and so disowned the lent one. It now goes on from the newest marks that descend from the disk's (`packs: stamps::a_stamp_that_its_servers_disk_has_missed_…`). A listing that is late just then can still hide those.

**What is left.** A disk with neither file passes for one of format 7. So does a copy in `passed-over/`, which an operator uses on purpose.
