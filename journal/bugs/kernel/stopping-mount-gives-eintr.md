# P9: a mount that is stopped gives `EINTR`

**How it showed.** Calls that waited when their mount got SIGTERM failed with `EINTR`, and a wait for a lock with the kernel's own 512.

**Cause.** The mount ends them by interrupting them, and passed that error on. For a lock the kernel turns it into `ERESTARTSYS`, which shows if there is no signal.

**Fix.** While the mount leaves, an interrupted call gives `ENOTCONN`.

**Test.** `signals::calls_that_wait_when_their_mount_is_stopped_find_it_disconnected`. **Cost.** None.
