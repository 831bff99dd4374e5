# A backup that was started beside the live cluster deleted what that saved

**How it showed.** Found by a tester of the operator's tools. A snapshot of the three disks was started on spare machines, with only the addresses changed. On a shard that had been idle since, every pack that the live cluster saved was gone within 20 s. `status` said "healthy".

**Cause.** The copy made an ordinary cold start. Its era skipped the live cluster's next sessions, so their packs were garbage to it. The live servers read of that era, but heeded only overrides.

**Options.**

- The live cluster stops when it reads of a later era. That loses nothing, but a trial would take the farm down.
- The copy stops once the live one objects. By then its marks are in the store, and the live one's next start waits for an override. And a frozen majority that thaws would stop its rightful successor.
- Every cold start waits for signs of life. That costs each power cut the wait, and an idle cluster a write each second.
- Only a server that can't prove its predecessor dead waits. This is used.

**Fix.** A server keeps two empty *beacons* in the store, named for its boot, network namespace and listening address. A process that has all three the same has the port, so the last one is dead.
One that finds other beacons deletes one, which a full store allows, and watches for 15 s. A running server replaces it within 5 s. The copy then starts no shard, `status` says why, and `override` refuses.
After an answer it waits for an hour of silence, so that a rolling restart does not hand the cluster over. A server that running ones vouch for waits for nothing.

Behind that, a replica starts again when the marks show a commit of any later era. And a collector deletes or compacts only after a reading of the marks that began after its snapshot has shown no later era.

**Cost.** A cold start after a reboot or a move takes 15 s more. Each server lists the marks every 5 s, and reads them up to once a second while packs are collected, which delays a deletion by up to a second.

**What is left.** If the live servers can't answer for 15 s while the copy can use the store, the copy goes on, and the live cluster stops at its next reading. What it saved in the store until then may be collected.
That takes a store that refuses even empty objects, or live servers that are frozen, cut off from it, or of an earlier release.

**Tests.** `backups::a_backup_that_is_started_beside_the_live_cluster_…`, `backups::a_backup_that_is_tried_as_the_guide_says_…`, `backups::frozen_servers_…` and `server: twins::tests`.
