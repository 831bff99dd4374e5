# A job that was started below an overlay uploaded into that

**Found by** a tester of the clients.

**How it showed.** A sandbox covered a directory store with a throwaway overlay, and started a job. Its `fsync` succeeded, its status was 0, and other mounts got `EIO`.

**Cause.** A job's daemon finds the store in its caller's mount namespace. The overlay shows the marker and the newest marks from below, so it passes every check.

**The first fix** had a job compare its overlay with that of the machine's mount. A tester passed it with an overlay on only the cluster's own directory. It did nothing for `deputy mount`, or for an overlay that came later. It is gone.

**Fix.** No look from the mount's side can tell: an overlay, a mirror and a fresh copy all show what the servers wrote. So the mount writes a token, and a server looks for it (`packs/src/tokens.rs`).
An upload counts only in the directory, by device and inode, where one was found. After three misses the mount relays its packs, and tries another token every 2 s. A server that can't tell says nothing, and after half a second all are asked.
The first token is written in the background, so a store that is away or full stops no mount. An overlay on one shard's directory was refused already, as another file system.

| Other way | Why not |
|---|---|
| The server looks for each upload, or for the first | That adds a round trip to an upload for which a recall may wait. A mount that is 1.5 s away would be evicted |
| In a directory too, the token is a try at the scratch pack | Built first. Each job's start then synced the store four times, and made shard 0's directory in the overlay if that was yet to come |

**Tests.** `moved_store::a_mount_that_starts_below_an_overlay…`, `a_mount_whose_store_is_covered…`, `a_job_below_an_overlay…`, and `packs: tokens::`.

**Cost.** Two new messages. With S3, each writable mount's start takes about eight more small requests, its own and a server's. With a directory, its first upload waits for a server that can read the store.

**At first a bucket's uploads waited too.** A tester of this fix showed what that cost. A reader took 7.2 s instead of 4.0 at 1.3 s a request, waited out an outage of the servers' route alone, and had a new mount evicted that was 0.3 s away.
So they no longer wait, and those that come before a token's verdict are unproved.

**A server below an overlay** shelved into that, and found the tokens of mounts beside it. Now one whose store is on overlayfs or FUSE does neither until another server has found a token of its own. After a miss its marks fail too, so `status` names it.
It costs a cluster that lives in one container a second server at each one's first pack. Other stores are spared that, since a shard with one replica must serve alone. The test is `a_server_below_an_overlay…`.

**What is left,** by reading. Servers below one overlay find each other's tokens, just as those of a cluster in one container do, and an only server has nobody to ask. A bucket is proved only once.
A server could refuse an overlay unless its own disk is in it, or `init` had seen one. That was not built: it would stop clusters that were copied into a container, or have their disks in volumes, and those lose nothing while the container lives.
An overlay may remember that a pack was missing, and its mount then gets `EIO` for that.

**The waits that remain** are shown by `behind_the_store::a_new_mount_saves_to_a_directory…` and `moved_store::a_sole_replica_on_overlayfs…`, which are expected to fail.
A server can't remember its proof across a restart: an overlay's device number is given out again, so another overlay could pass for it.

**A far mount that starts during an outage of a directory store** was suspected of being evicted, as it had been with a bucket. It was not, in three runs at each of four distances. Its reader waits about one round trip more after the store's return:

| Round trip | 2a979389 | With tokens |
|---|---|---|
| 0.3 s | 0.2 to 0.4 s | 0.6 to 0.7 s |
| 0.8 s | 0.7 to 0.8 s | 1.4 to 1.6 s |
| 1.2 s | 0.9 to 1.0 s | 1.9 to 2.3 s |
| 1.5 s | 0.9 to 1.1 s | 2.3 to 2.7 s |

## Servers refuse overlays

Tokens between servers left two holes: servers below one overlay found each other's, and an only server had nobody to ask. No look from below an overlay shows who else is there, so servers no longer look.

**The rule.** A server's store on overlayfs or FUSE counts as away, unless it has a *permit*: an empty file that is named for the file system's kind and id. Whoever makes a store there writes one. A later overlay shows that file too, but has another id.
Each operation checks that where it checks the marker, so an overlay that comes while a server runs is refused too. `PeerTokens` and two messages are gone, as is the wait of a sole replica.

| Other way | Why not |
|---|---|
| Allow it if the server's disk is in the same overlay | A sandbox that covers the whole tree covers both |
| A flag from `deputy up` to its servers | It would also allow an overlay that was laid on the store alone |
| One permit for any overlay | A sandbox inside a container would pass |

`deputy up` also writes a permit if the store is on the file system of its own directory. Otherwise each cluster that an earlier build made in a container, or that was copied into one, would stop.

**Cost.** A store on s3fs or ceph-fuse that was made elsewhere stops until an operator creates the file, which `status` names. Each operation of a server on a directory makes one `fstatfs` more.

**What is left,** by reading but for `a_server_whose_store_is_allowed_on_fuse…`, which is expected to fail. FUSE has no id, nor has an overlay one of its own before Linux 6.6, so there a permit holds for others of its kind, or on the same upper disk. `deputy up` below an overlay on the whole cluster saves into that, with the servers' disks.

**Tests.** In `moved_store`: `an_only_server_below_an_overlay…`, `servers_that_are_all_below_one_overlay…`, `a_cluster_that_is_copied_whole…` and `a_sole_replica_on_overlayfs…`.

## Permits name their mounts

**Found by** a reader of this journal: the table of mounts tells more than `statfs` does.

**Fix.** A permit's name also has a hash (`store/src/permits.rs`). For an overlay that is of its upper layer's path. For FUSE it is of the kind, such as `fuse.s3fs`, and the store's path from that file system's root. An old permit holds until the first server has written a new one beside it.

| Other way | Why not |
|---|---|
| Refuse FUSE altogether | Stores on s3fs and ceph-fuse work today |
| Hash the mount's source too | Each machine may name one export in its own way, and overlays of FUSE all give their program's name |
| The device's number | It changes with each mount, so every reboot would need an operator |

**Cost.** On those file systems a server reads its table of mounts once a second. A store that is moved within FUSE, or an overlay whose upper layer is, needs a new permit.

**What is left.** An overlay of FUSE over one of its own kind, with the same root. Nothing that outlasts a reboot tells that from the file system itself, mounted again. `a_cover_of_the_same_kind_of_fuse…` is expected to fail.

**Test.** `moved_store::a_server_whose_store_is_allowed_on_fuse…`, with both forms of the permit. No test has two overlays on a kernel before 6.6.
