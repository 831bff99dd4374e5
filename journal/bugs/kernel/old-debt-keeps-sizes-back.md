# A mount was never told a file's size again

**Found by** the simulator, in seed 1161005223 at bdf1f425.

**Cause.** A mount missed a size during a cut, and closed the file. So its greeting brought no repeat. It watched the file again before the leader's next tick, which would have dropped the debt.
It then counted as overdue for as long as that watch and leader lasted: it got no sizes, and no writer waited for it.

**Fix.** A greeting drops such debts too. It costs a pass over them, as each tick does.

**Test.** `shard: a_watcher_that_has_missed_a_size…`. It was not seen on a real mount.
