# One bad byte on an S3 service's disk hung readers for good

Found by a tester of the store, with MinIO, Garage and SeaweedFS. A tester of the clients found the same for marks.

**How it showed.** A `read` never returned, `fsck` gave up without naming a file, and a shared pack was never mended. A bad byte in superseded marks kept a cold start waiting.

**The cause.** These services check their own sums. All three begin a successful answer and break it off, and every error but 404 counted as an outage. The tests damaged objects through S3, so the service served the bad bytes.

**The fix** (`packs/src/unreadable.rs`). An object is damaged if nine reads in a row are broken off, or give 500 or a disk's `EIO`, and between each two the store takes and gives back a new object as large as the read.
Throttling, refusals, a gateway's errors and timeouts never count. Every read still asks the store, so the verdict ends by itself. Compaction leaves such a pack alone; a mend replaces it only by a copy that has every hash.
Marks have [stricter rules](../restores/bad-byte-in-the-marks.md).

| Other witness | Why not |
|---|---|
| The marker | Garage keeps so small an object with its metadata, and a directory's is cached. Both are served with the data disks gone |
| Another pack | There may be none, or none as large, and a link may cut only long answers |

**The cost.** The first read takes 4 s or more to give `EIO`, and writes eight objects, which readers share.

**A service that is full, or keys that may only read,** allowed no witness, so readers still hung. If a write gets 403 or 507, which no outage gives, another pack of that shard is the witness.
As much is read of it as a new witness would have had, or as the failing object has, so it is not kept with the metadata unless that is too. That costs a listing for each witness. Marks keep their stricter rule.

**What is left.** A store that takes no writes gives no verdict if it is a directory, fails them in another way or has no such pack, so readers wait and `fsck` stops. An absent node [can pass for damage](absent-node-passes-for-damage.md).
The verdict on a directory's `EIO` has no test.

**The tests.** `packs/tests/store/unreadable.rs`.
