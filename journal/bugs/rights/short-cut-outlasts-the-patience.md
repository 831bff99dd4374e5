# A cut of just under 2 s outlasted the patience

**How it showed.** In seed 971 at 56168b9 a client was cut off for 1.92 s, just as it was recalled. The simulated network sent its packets again 0.21 s later, and it forfeited its read rights.
With unsaved work it would have been evicted. Seeds 53707031 and 48000247 had shown the same.

**Cause.** The patience of 2.2 s must cover the cut *and* the pause after it. TCP's is up to 0.4 s in the simulator. A real mount dialled again every 0.5 s, and looked at the result 0.1 s later.

**Fix.** From 0.5 to 2.2 s after its packets began to be lost, a client tries a new connection every 50 ms (`net/src/dialer/redial.rs`). So it is back about 0.1 s after the cut, and its greeting starts the patience again.
More patience would have taken one dead holder past 2.5 s, and two in turn past the recall timeout.

**The simulator** had no redial. It now makes the quick tries, at the times that the dialer's own function gives, and drops the old connection as the dialer does. TCP's pause is as it was.
For a while the oracle counted that pause against a client, and later only in a forfeit. That is gone, and it judges as at af270e7. It samples four times a second, so it has always taken some cuts of 1.75 s or more for 2 s.

**Tests.** `sim: patience::healthy::a_holder_that_is_cut_off_for_under_two_seconds…`, and `net: redial::the_end_of_a_cut…`. No test cuts real sockets for that long, since a busy machine would add its own delay.
By hand, 15 real cuts of 1.9 s evicted nobody, and the reader had its answer within 0.12 s of their end. Nor did a cut of 1.8 s for 4,000 sessions at once: the servers accepted 6,800 connections and dropped none, and a sync beside them took 0.07 s at most.

At first the quick tries were timed from the first unanswered message, which may have arrived and needed no answer. They could then end early, unlike the simulator's: `redial::a_message_that_needed_no_answer…`.

**Cost.** Up to 34 more SYN packets for each connection in a cut. More short cuts end in a new handshake.

**What is left.** A quick try needs a round trip of under 50 ms. Further away, [distance comes out of the patience](../../decisions/testing/wait-verdicts.md). A connection that is first made during the cut is tried only every 0.5 s.
