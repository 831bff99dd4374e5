# A small sync waited out an outage of the store (P6)

**How it showed.** With the store away, the `fsync` of a 2 KB file waited if anybody had written the same bytes before. So did all that followed it, and others' listings.

**Cause.** Only uploaded bytes can be shared, so a batch with bytes that the index wanted was uploaded however small it was.

**Fix.** A small batch always takes its bytes to its shard. If the index wants them, a copy also goes to the store as a *gift*, which no file points into and nothing waits for. A stream has at most four on their way.

**Test.** `sim: small_writes::a_small_sync_of_bytes_that_the_index_wants_needs_no_store`. The scenario beside it shows that a third job still finds the bytes.

**Cost.** Such bytes are sent twice. A gift is garbage from the start, so a collector may now and then delete it before a server has copied it. Then they are shared one job later.

**Left.** If a store hangs rather than fails, a small sync of bytes that are shared already takes a second: it gives the index that long, and the index is waiting to [read them](sync-rests-on-a-lost-shared-pack.md).
