# A full restore let revoked workers back in

**Found by** the author of [the store's record of revocations](override-forgets-a-revocation.md).

**How it showed.** A worker was revoked after a backup. Once that was restored by the guide, the worker read files again.

**Cause.** Only the disks and the store knew of it, and both went back.

**Fix.** `deputy revoke` first lists the name among the credentials, which no restore replaces. A server reads that list as it starts, and its leaders log what their shards lack. Until a replica has shut all of them out, its server passes it none of their requests, so there is no window. `deputy fsck` adds the list on its own machine to what each shard must have.

The list is a directory with a file for each name. With one file, a copy of the backup's credentials would have put an older list in its place.

| Other way | Why not |
|---|---|
| Servers keep the list themselves | They can write only to their disks, which go back. Their unit has `/etc` read-only |
| A record in the store, outside the cluster's prefix | A restore is for a store that is lost, and a policy may allow only that prefix |
| Refuse a listed certificate's connections | Its mounts could not find out what they have lost |

**Cost.** A server whose list can't be read does not start. Where servers don't share the operator's directory of credentials, the restore has one step more: to copy the list. If that is forgotten, the worker is let in until `fsck --repair`.

**What no fix can do.** If every machine goes back, the operator's too, the cluster is bit for bit one in which nobody was revoked.

**Tests.** `backups::a_worker_that_was_revoked_after_a_backup_stays_out_after_its_restore`, and `fsck_brings_the_operators_revocations…`. The tests of overrides remove the list, so that they still depend on the shards and the store.
