# A far mount that paused was evicted (mended from 0.6 s on)

**Found by** the simulator.

**Cause.** The shard heard nothing for the pause and the round trip together. To forgive that sum to all far holders would make a dead one cost 3.8 s.

**Fix.** A paused mount's kernel acknowledges the recall, and a dead or cut-off one's does not. The server reports such a *receipt* on a long route (`net/src/route_watch.rs`).
The patience then runs from the receipt, or from the first renewal that the holder missed, whichever is earlier. So mounts that paused together gain nothing in turn.

**Cost.** A far mount that stops for good, at about the time when it is asked, costs up to its round trip more.

**Tests.** `sim: a_distant_holder_that_pauses…`, `shard: a_receipt_gives_a_holder…`, and one in `route_watch`. The simulator models the receipt. It was not tried on real sockets.

**What is left.** Under 0.6 s no receipt counts. Two holders that pause in turn take 4.6 s, so more than 0.2 s each would break the timeout on ordinary routes: `a_holder_half_a_second_away…` is expected to fail. A cut gives no receipt.

**A starved daemon** gives receipts too, but so does one that is stopped for good. To wait 3 s for it would make two in turn cost 6.2 s. That is argued, and was not built.
