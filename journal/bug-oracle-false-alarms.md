# Five seeds beyond the usual range fail (open)

**Found by** a search of 8,000 seeds without mounts for a planted bug, at about 682d1566. A reviewer read the traces; no cure has been built.

| Seed | Shows | Cause | Cure |
|---|---|---|---|
| 4056 | A write-back succeeds and changes nothing | The oracle misses a fill that comes before its create has returned | Make the entry for the pages at the fill |
| 4617, 5550 | The same | The client's own writes cover the write-back, and a fill makes the oracle forget them before it judges | Mark such write-backs at the fill |
| 7614 | A lone client's directory shows the present | It does so on purpose beside a lost transaction. That is a known issue, which the oracle allows only with several clients | |
| 3068 | A lookup waits over 6 s | A far holder and several elections, a known miss | None seen |

That search was for `WriteBackStalePage`. None of 20,000 seeds catches it, though one of the first 2,000 did at aa833382, and the oracle's rule is the same. Switching off the new rule that waiting stores keep writers out did not bring one back. So only staged scenarios test that rule of the oracle now.
