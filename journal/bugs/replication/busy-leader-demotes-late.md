# A busy leader demoted a dead voter late

**How it showed.** On an overloaded machine a dead voter was demoted after 17 s or more, and not 15. A second server that restarted at 18 s then waited for the dead one.

**Cause.** Absence was counted in ticks, and each tick is planned from when the last one ran. So their lateness added up.

**Fix.** Absence also counts that lateness, up to three ticks each time. So a leader's own stall still makes nobody absent. The other timers are as they were.

**Tests.** `replica: absence::a_leader_whose_ticks_come_late_demotes_on_time`, and `a_leaders_own_stall_makes_no_voter_absent`.

**Cost.** None. A leader that runs less than five times a second still demotes late.
