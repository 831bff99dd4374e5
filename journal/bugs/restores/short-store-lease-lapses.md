# A short store lease lapsed beside a healthy store

**How it showed.** Found while running earlier cases with a lease of 5 s. Leaders changed every few seconds, and shared packs were never collected.

**Cause.** A replica says when a reading of the store is due. The simulator heeded that, but the server read only every 10 s.

**Fix.** The server heeds it, at most once a second. That also gives a thawed leader its reading at once.

**Cost.** More readings with a lease under 40 s, and while a server waits for a twin.

**Test.** `server: marks::a_short_store_lease_has_the_store_read_more_often_than_every_ten_seconds`.
