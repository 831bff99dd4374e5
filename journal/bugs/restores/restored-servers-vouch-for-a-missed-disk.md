# After a restore from snapshots, one missed disk stopped every shard for good

**Found by** a tester of the store, who tried to break [vouching](lost-disk-joins-without-the-store.md).

**How it showed.** Two restored servers waited for the third, which had missed the restore. It started without the store for a few seconds. The two then waited for an entry of the lost time, also after it was given an empty disk.

**Cause.** Vouching took the lost time to have an era of its own. But after snapshots the servers run on in the same era, and restored ones that still wait have begun no other. So they vouched, and wrote that disk's commit index to their own.

**Fix.** A claim carries the disk's stamp. A peer whose replica is not yet current vouches only once it has found that stamp in the store, which its cold start needs anyway. The thread that keeps the marks looks, so a hung store holds up no stop.
A server that has itself missed its stamp claims none: it stays out until `accept-store`, which goes by eras as before.

To let only current replicas vouch would make a cold start wait for every server's link to the store.

**Test.** `restores::a_disk_that_a_restore_from_snapshots_missed_…` in the server's tests.

**Cost.** While such a disk is refused and the shards wait, each peer looks in the store up to ten times a second.
