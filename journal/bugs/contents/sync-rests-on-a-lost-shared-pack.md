# A sync succeeded for a file that pointed into a shared pack which was lost already

**How it showed.** A shared pack was damaged or deleted. Until a reader or the minute's scrub met that, new files with those bytes were pointed at it. Their syncs succeeded, the only good copy was dropped, and reads gave `EIO`.

**Cause.** The index answered from memory.

**Fix.** An answer that names shared chunks waits for an *inspection*: the index's server reads those chunks as a client would, with no cache, and checks their hashes. Only a read that began after the question counts. If they are damaged, the
client uploads them, and the pack is retired and mended as before. If the store does not answer, the client uploads too. Sixteen reads run at once, and questions that wait for the same pack share one.

**Tests.** `sim: shared_packs::a_sync_does_not_rely_on_a_shared_pack_that_is_damaged_already`, `shard: sharing::nobody_is_sent_to_a_chunk_unless_…`, `packs: sharing::an_inspection_tells_…`.

**Cost.** Known bytes are no longer free. One server reads and hashes them for each job, unless jobs ask together, and a batch waits for that read as it would have for its upload. If that server can't keep up, searches [run out](slow-answer-stores-known-bytes-again.md),
and mounts upload: slower, and the store holds more. A large sync of known bytes now waits out an outage of the store, like any other. A small one waits a second at most. With all fixes, the farm [is about a fifth slower](../../measurements/cost-of-the-fixes.md) than af270e7's good runs; this one's share was not measured apart.

**Rejected.** Trusting a read for some seconds only makes the window smaller. Having each mount read its chunks back costs a download for each of thousands of jobs.

**Since then** inspections collapsed the farm on a real store, and [a listing has taken their place](../../decisions/contents/stored-once-on-a-slow-store.md).
