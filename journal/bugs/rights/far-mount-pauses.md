# A far mount that paused was evicted (mended from 0.6 s on)

**Found by** the simulator.

**Cause.** The shard heard nothing for the pause and the round trip together. To forgive that sum to all far holders would make a dead one cost 3.8 s.

**Fix.** A paused mount's kernel acknowledges the recall, and a dead or cut-off one's does not. The server reports such a *receipt* on a long route (`net/src/route_watch.rs`).
The patience then runs from the receipt, or from the first renewal that the holder missed, whichever is earlier. So mounts that paused together gain nothing in turn.

**Cost.** A far mount that stops for good, at about the time when it is asked, costs up to its round trip more. That tester found that two such in turn, 0.7 or 0.9 s away, cost one `lstat` 5.3 to 6.2 s. That is among the known issues. Without receipts it is 5.0 s, but a healthy mount is evicted.

**Tests.** `sim: a_distant_holder_that_pauses…`, `shard: a_receipt_gives_a_holder…`, and one in `route_watch`. The simulator models the receipt. On real sockets, a tester of the core saw no eviction in 98 pauses of 2.0 to 2.1 s, at 0.62 to 1.5 s away.

**What is left.** Under 0.6 s no receipt counts. Two holders that pause in turn take 4.6 s, so more than 0.2 s each would break the timeout on ordinary routes: `a_holder_half_a_second_away…` is expected to fail. A cut gives no receipt.

**A starved daemon** gives receipts too, but so does one that is stopped for good. To wait 3 s for it would make two in turn cost 6.2 s. That is argued, and was not built.
