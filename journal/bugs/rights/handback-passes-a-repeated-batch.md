# A handback passed batches that were sent again

**Found by** simulator seed 7150, in which a shard refused an honest client. A reviewer traced it.

**Cause.** A batch bounced. Later ones, already on their way, formed a line to be vetted, and the repeats queued behind them. A handback may pass a line if it does not follow the line's batches, but only the first of those was looked at. So two handbacks passed the repeats that they followed, and were dropped. Their recalls stayed open until the next handback was refused as out of order.

**Fix.** A handback passes only if it follows none of the line's batches. **Cost:** a look at each batch in the line.

**Tests.** `a_handback_passes_no_batch_that_stands_behind_a_later_one` builds such a line. `seeds::a_handback_passes_no_batch_that_is_sent_again…` runs that seed, which a change of timing can leave with nothing to show.
