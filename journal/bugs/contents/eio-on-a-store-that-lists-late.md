# A synced file gave `EIO` where the reader's listings lagged

**Found by** a tester who followed the leads in the journal.

**How it showed.** The first upload of a pack got a 503, and the reader's node of the service listed new keys 3 s late. The file gave `EIO` for those seconds. A compaction could do the same.

**Cause.** A later try is found only by a listing. The writer waited for its own listing, and the reader took an empty one for a loss.

**Fix.** The first miss only has the read planned again, since the file may have changed. If the plan stays, the reader writes a tracer, and goes on looking until a listing has shown that and 5 s have passed since it first missed that pack (`store/src/listing_lag.rs`). If the store takes no tracer it waits 20 s, as long as a server waits for its own listing.

**Tests.** `packs: late_listings`; `driver: read::tests::bytes_that_are_gone_while_the_file_still_points_to_them_are_unreadable`.

**Cost.** The first read of each pack that a service has really lost fails 5 s later, and each such read makes a few small requests more. A directory store pays one more look.

**Not taken.** A fixed wait is either too short for some store or slow for every lost pack. Keys that a reader could guess would cover a writer's retries, but not relays and compactions, whose writers cannot agree on a key.

**Left.** A service that lists one key over 5 s after another that was written later still gives `EIO`. `fsck` does not wait, so on such a store it can name a file that a second run does not.
