# A job in a PID namespace could not be finished from the machine

**Found by** a tester of the design.

**How it showed.** `deputy job finish` said that the keeper took no command, and `deputy down` reported a loss.

**Cause.** `SO_PEERCRED` gives the process id 0 for a peer outside the reader's namespace, which rustix's type can't hold.

**Fix.** `Peer` has an optional id. The commands for whole trees use it too, and refuse a caller without one.

**Test.** `job_ends::a_job_in_another_pid_namespace_is_finished_from_the_machine`.
