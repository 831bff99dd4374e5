# A busy mount was evicted just after an outage of the store

Found by a tester of the store. Its address dropped all packets for 15 s while 64 programs synced. Three seconds after that, the mount was evicted.

**The cause.** Old connections were still in TCP's back-off, while the leader's tests passed. Each test had only two uploads repeated, and after three the holder was blamed for an age that included the outage. With 96 stuck uploads no repeat had a turn at all.

**The fix.** When a repeat ends first, the mount repeats every upload that has taken four times as long for its size. Repeats have their own turns. A leader that has seen the outage gives holders their whole patience from its end.
Sparing a holder whose oldest upload keeps changing was rejected: one with a slow link could then keep readers waiting without a limit.

**The cost.** Up to 48 more packs are in memory twice. A mount that alone lacks the store is evicted up to 2.2 s later after an outage.

**The tests.** `one_repeat_that_gets_through_has_every_stuck_upload_repeated`, `tests_that_sat_out_an_outage_blame_nobody`.
