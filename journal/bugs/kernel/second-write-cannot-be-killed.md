# After one killed write, the next could not be killed while the servers were away

**How it showed.** Found by a tester of the clients. It came with [the fix for a killed call's size](killed-call-leaves-an-old-size.md).

**Cause.** The mount brings that size by a setattr of its own, which has the inode's lock. It waited for the servers with that, and no signal ends a wait for the lock.

**Fix.** That setattr gives up after 250 ms. The mount then waits in a `stat`, which takes no lock, and tries again (`own_setattr` in `filesystem/src/requests/hold.rs`).

**Test.** `doubts::a_second_write_can_be_killed_while_the_servers_are_away`.

**Cost.** None.
