# A listing that lagged made a saved file give EIO

Found by a tester of the store, with a gateway that listed new keys 3 s late.

**The cause.** Compaction deleted the old try once the new one was confirmed, and readers find that only by a listing.

**The fix.** A server's later try counts only once a listing shows it. That costs a listing for each rewrite, mend and census.

**What is left.** A mount's retried upload does not wait so, since a mount that is slower than the leader's tests is evicted. With such a store, another mount can get `EIO` for it until it is listed.

**The test.** `an_old_try_stays_until_a_listing_shows_the_new_one`.
