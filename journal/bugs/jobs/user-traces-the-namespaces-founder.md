# A user could trace a process whose real user was root

**Problem.** Where a job has no public mount, a user's step enters a user namespace, which the keeper has a child make. Any user with a job can ask for that. The child ran `/bin/sh` with the user's effective id, and kept root as its real user so that nobody could trace it.

That reasoning was wrong. A namespace's owner has every capability in it, and after an `exec` the process's memory belongs to that namespace too. A user who asked in a loop and called `PTRACE_SEIZE` on each new child of the keeper succeeded at once.
Such a process can signal root's, and has the descriptors that the keeper was started with. Opening `/proc/PID/mem` was refused, which at first made it look safe.

By reading, the same code had two races that could refuse a step. The keeper's supervisor reaps every child, so the wait for the shell could give `ECHILD`. And a shell may exit when it sees that its real and effective users differ, between the writes of the two maps.

**Fix.** The child runs no program, so its memory stays root's and can't be traced. It closes its descriptors, and gives up its real user too. The keeper opens the child's directory in `/proc` before the user can kill it, and does not mind who reaps it.
The same loop then made 105,000 attempts on 400 children, and all were refused.
