# W5: a deposed leader's late welcome took a mount back

**How it showed.** Two mounts both won `O_EXCL`, and a lookup missed a saved file.

**The cause.** A client ordered welcomes by when it had sent their hellos. An earlier hello could reach the next leader, and a later one the old leader, whose welcome was slow on the way back. The client then went back to that,
after it had answered the new leader's roll call and with the new leader's lease, and took an early grant.

**The fix.** A welcome carries a term: the count of leaders in the shard's log. Once a client has taken one, no hello that was under way can bring it to a lower term.

Grants, answers and renewals need no term of their own. A client takes them only from the server whose welcome it took last, on the connection that brought it, and a leader that resigns says so there first. So all
that a lease vouches for is from the highest term that has given one.

A hello that is sent later may meet any term. Its welcome takes a commit, so a lower term there means an override or disks from a backup, and refusing it would hang the mount.

**Test.** `client: session::tests::a_late_welcome_does_not_take_a_client_back_to_a_deposed_leader`.

**What it cost.** A field in the welcome: a new protocol.
