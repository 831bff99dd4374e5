# A leader whose disk hangs keeps the lead, after one slow sync elsewhere

**How it showed.** The leader's disk hung 2 s after the other two had had one sync of 4 s. A read waited 8.2 s, against 3.0 s otherwise.

**Cause.** A stalled leader wants a successor whose disk is three times as quick, and went by the slowest sync of the last 10 s.

**Fix.** For that it goes by the successor's last eight syncs, and the one under way. A preferred leader must still have had no slow one for 10 s.

**Test.** `replica: elections::a_slow_sync_that_is_over_does_not_put_that_off`.

**A failed attempt** went by the last sync alone. Disks that are all slow and uneven then passed the lead round, and in 3 of 2,000 seeds a shard did not serve for 90 s.

**Cost.** One more number in a report. A successor that has made fewer than eight writes since its slow one is still passed over.

Disks that [stall in turn](disks-stall-in-turn.md) needed more.
