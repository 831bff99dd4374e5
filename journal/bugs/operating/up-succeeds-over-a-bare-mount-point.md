# `deputy up` succeeded over a bare mount point

**How it showed.** Found by a tester of the operator's tools: after `umount --lazy` with a program inside, and just after `up --no-wait`. What a job then synced there was not in Deputy.

**Cause.** A mount that this run had not started counted as serving if its process lived.

**Fix.** Such a mount counts only if it is on its mount point, and something listens at that mount's socket. Nothing is asked there, so a paused mount is still not waited for.

**Test.** `lifecycle::up_does_not_succeed_while_a_live_mount_has_left_its_mount_point`

**Cost.** `up` waits until the last program has left such a mount, or fails at its timeout.
