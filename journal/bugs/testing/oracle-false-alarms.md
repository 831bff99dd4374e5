# Seeds beyond the usual range failed

**Found by** a search of 8,000 seeds without mounts for a planted bug.

| Seed | Showed | Cause | Now |
|---|---|---|---|
| 4056 | A write-back succeeds and changes nothing | The oracle missed a fill that came before its create had returned | It follows the pages from the fill |
| 4617, 5550 | The same | The client's own writes covered the write-back, and a fill made the oracle forget them before it judged | It marks such write-backs at the fill |
| 7614 | A lone client's directory shows the present | It does so on purpose beside a lost transaction. The oracle allows that only with several clients | A known issue |
| 3068 | A lookup waits over 6 s | A far holder and several elections | A known issue |

That search was for `WriteBackStalePage`. None of 20,000 seeds caught it, though one of the first 2,000 did at aa833382, and the oracle's rule was the same. A fill through a descriptor that can store reserves the file, so only an eviction at the right moment let a page go stale. The second series of seeds fills pages through a descriptor that only reads. Its first seed catches the bug, and the test is back.
