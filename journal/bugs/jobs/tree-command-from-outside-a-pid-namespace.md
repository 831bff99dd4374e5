# A tree command from outside a mount's PID namespace failed with "Success"

**Found by** a developer of jobs, by reading. A tester of whole trees then showed it with `deputy remove /proc/PID/root/...`.

**Cause.** The kernel gives such a peer the process id 0, which rustix's type can't hold.

**Fix.** The mount uses its own `Peer`, and says that it cannot see the command's process.

**Test.** None in the suite. It was tried by hand, before and after. The command gave 1 either way.
