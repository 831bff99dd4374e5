# An empty page token was followed for ever

**Found by** a tester who read the design.

**How it showed.** A service that ended its listings with `<NextContinuationToken/>` was asked for the same page thousands of times a second, and a retried upload never ended.

**Cause.** Five loops each ended only when there was no token, and `object_store` gives an empty one as it is.

**Fix.** All go through `Bucket::page`, which takes an empty token for none, and fails for a page that names itself as the next.

**Tests.** `packs: late_listings::a_listing_ends_at_an_empty_token`.

**Cost.** None.
