# W6: `close` succeeded on a write that the mount knew was lost

**How it showed.** A write was held behind a change on another shard, which evicted the mount. `fsync` gave `EIO`, but `close` succeeded.

**The cause.** `close` looked at the lease of the file's own shard, and at transactions. It ignored other holds, and a stream that was doomed and had yet to end.

**The fix.** One rule for all of them: `close` follows every hold and transaction that the file's last batch waits for, through any number of shards. It waits while one of those leases has run out, or
one of those batches is doomed (`Sessions::ensure_can_be_saved`). The session's end then marks the descriptor.

**Test.** `sim: across_shards::closing_a_file_fails_if_its_write_follows_a_loss_on_another_shard`, with the mount having heard of the eviction and not.

**What it cost.** Such a `close` waits for the doomed session to end: a lease, and the saving of what came before. It also waits out an outage of a shard that its write is held behind, as it did for its own.
