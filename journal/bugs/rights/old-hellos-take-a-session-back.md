# Old hellos took a session back, and a healthy mount was evicted

**Found by** running the simulator's older scenarios with `DEPUTY_HOME=yes`. `nobody_is_evicted_as_the_network_returns_to_all` failed.

**Cause.** During a cut of 6 s or more, a mount sends its home several hellos. When the cut ended, another server answered its ping first, so it greeted through that one. Then the old hellos arrived.
The leader refused the first, but remembered its time as that of the session's last hello. So it welcomed the next two, and sent the recall by way of the old home, which the mount no longer heeded.
The mount's renewal was being proved just then, and such a one gets no answer. The mount waits 4 s for that, and its patience is 2.2 s.

**Fix.** The leader remembers the newest time. The test is `nor_is_anybody_who_has_a_home`.

**An old hello that opens a session** could still take it back, since only the log tells which session it opens. The leader now compares its time again when the log has admitted it. The test is `nor_does_one_that_wakes_with_a_first_hello`.
A new leader knows no earlier hello, but a home sends hellos only to the leader that it knows.

**The fuzzer's clients looped on this fix.** One would forge a hello from the far future, and then greet again at the arena's own time, for ever, since each of those was refused. A real client's clock never goes back, so theirs now doesn't either. They still forge hellos of any time.
