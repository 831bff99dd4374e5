# After a restore of disks and store, a mount or server from the lost time was taken for part of the new history

**How it showed.** Found by a tester of the operator's tools. A mount that stayed gave files of the lost time as the contents of new ones, or shared another's session, so that its syncs saved nothing. Its late upload could replace a new pack.
A server that had been added in the lost time won an election, and stopped two good replicas.

**Cause.** Eras are counted in the store. With that restored too, they come again, and so do terms, sessions, inode numbers and the names of packs.

**Fix.**

- From format 8, an era has a name: its number, and 40 bits of a hash of the nanosecond at which its first leader was started. Batches and shared packs are numbered from that hash on, so no pack's name comes twice.
- A mount greets with the last name that it was told. If the shard's history lacks that, and has not skipped its number either, the mount is refused. It reports a loss, and fails every call until it is mounted again.
  To end only its session is not enough: its programs hold inode numbers that are now other files'. To skip those by chance would not do either, since a farm uses an era's 2^32 in under an hour.
- A server whose disk has a [stamp](old-copy-of-the-store.md) that the store lacks hears no peer, and spreads no roster. To compare the names of eras between replicas comes too late: a starting replica reports before it has applied its log.

**Cost.** After the first cold start a batch's number takes nine bytes where it took up to three: in messages, the log, and each extent of a checkpoint. A starting server that lacks the store [waits for a peer](lost-disk-joins-without-the-store.md).

**What is left.** A mount that is away until the new history has skipped the last era that it knows goes on, though it may hold inode numbers of an earlier lost one.
Two cures were weighed, and neither was built. A name could carry a hash of the one before it, but an override that gives up two eras would then stop mounts that it has not harmed. A mount could greet with every name that it knows, which is exact and needs a new kind of hello.

**Tests.** `backups::a_mount_that_outlives_a_restore_…` and `backups::a_server_that_outlives_a_restore_…`, which follow the guide's steps, and `shard: era_names::tests`.
