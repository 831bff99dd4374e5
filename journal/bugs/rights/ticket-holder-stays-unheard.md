# The holder of a ticket stayed unheard for good

**Who found it.** A tester of [tickets](../../decisions/rights/tickets.md), within half an hour of their landing.

**How it showed.** Eleven mounts made names in one directory and synced. There was one election, after which each talked to the new leader. 75 s later one was paused, and another mount's `stat` of that directory took 2.3 s and evicted it. Its unsaved work elsewhere was lost, and reported.

**Cause.** A new leader takes each holder of a ticket for unheard, and only a roll call in that directory ended that. Nobody called one, since nobody wanted a name. An unheard writer leaves that state by itself when it gives its names back, but a holder of a ticket has nothing to give.

**Fix.** A leader that welcomes an unheard holder sends it a roll call that is not logged and has no deadline. Any acknowledgement of the present leader's recalls now ends all of a session's unheard tickets, since a client restates all its early grants before it says anything else. So only a mount that has been silent ever since the election is waited for.

**Test.** `tickets::a_holder_that_has_met_the_new_leader_is_not_waited_for_when_it_falls_silent_later`, in the simulator.

**Cost.** One recall and one handback for each holder at each election.
