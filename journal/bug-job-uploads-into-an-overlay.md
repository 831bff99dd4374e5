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
An overlay may remember that a pack was missing, and its mount then gets `EIO` for that.
