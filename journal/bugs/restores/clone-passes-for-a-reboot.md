# A clone passed for a reboot

**The problem.** A server [outwaited its twin's store lease](stand-ins-outwait-nothing.md) only if it seemed to have moved. A clone with the same machine id, address, network card and image of the disk seems not to have.
It served after 15 s, while originals that were cut off could go on confirming changes for five minutes.

**Fix.** No sign tells the two apart, so none is looked for. Every cold start in a new boot outwaits the lease. The hash of the data directory and the watch's `has_moved` are gone.
The lease is 45 s by default, so that takes 49.5 s, within the minute that is promised. A restart in the same boot still waits for nothing: the port shows that the last process is dead.

**Which lease.** The marks keep the longest that a cluster has ever had, and each cluster of format 8 has had five minutes. Going by that, every power cut there would have cost 5 min 30 s for good.

| Option | |
|---|---|
| The server's own setting | The original may run with a longer one |
| Let the marks' value fall | It needs a generation beside it, in the store and in every replica's joins |
| **A beacon names its process's lease** | It takes the place of the disk's hash. If all servers' beacons show this server's lease, no twin has another. Otherwise the longest counts |

The other servers' beacons count because one of their twins may be the leader. Those of a removed server stay for good, and are passed over.
An old beacon's hash reads as another lease, but for one time in 65,536. The hashes of the machine and the boot are as they were, so an upgrade is a restart in place.

**Not chosen.** A clean stop could delete its beacons, and spare the next boot its wait. But a start beside a full store could then write none, and its clone would find nobody to outwait.

**Cost.** A power cut of most servers takes 50 s, where it took 15. An outage of the store pauses all calls after 35 to 45 s, where it did after nearly five minutes. It still evicts nobody and fails no call:
`outages::a_lapse_of_the_store_lease_…` now runs with 45 s, and `recovery::calls_wait_once_the_store_lease_has_lapsed_…` shows it on real mounts. Moves, trials of backups and overrides of a majority are 4 min 40 s quicker.

**Tests.** `backups::a_cold_start_in_a_new_boot_…` binds a new boot id over the kernel's. Also `twins::tests::`. The other tests' clusters keep five minutes, so that a slow machine can't stretch their outages past the lease.

**What is left.** A snapshot that is resumed with its memory makes no start. A server that raises its lease while the store takes no beacon is outwaited by the old one.

## A disk without stamps

One with [neither file](disk-without-a-stamp-undoes-a-restore.md) passed for a disk of format 7, and so could be from a time that a restore had given up.

**Fix.** If it holds entries, and the store has signed marks of its server, it counts as having damaged stamps. Until that is settled its server hears nobody, and asks nobody to vouch for it. If it passes, it gets its empty stamps before any marks are written, so a crash during an upgrade does not turn it away.
A blank or newly formed disk gets them at once.

**Cost.** A good backup of one disk from before the upgrade no longer catches up by itself: it needs an empty disk in its place. A copy from `passed-over/` needs the `stamp` of the disk that it was on. A server's first start after the upgrade needs the store.

**Tests.** `restores::a_disk_that_a_restore_missed_takes_no_part_though_…`, `an_empty_disk_without_stamps_…`, and `formats::a_disk_of_format_7_takes_no_part_…`.

**What is left.** While the store has no signed marks of that server, as between a restore of format 7 and its upgrade, nothing tells such a disk from the right one.
