# A user's 33rd simultaneous tree command failed

**Found by** a tester of limits, with `xargs -P64`.

**Cause.** The mount hangs up on a user who has 32 connections, and the command gave up.

**Fix.** A command that is hung up on before any answer has done nothing, and tries again after a pause of 10 to 500 ms.

**Cost.** None.

**Test.** `a_users_commands_beyond_a_mounts_limit_wait_for_their_turn`.

**The first fix missed paths from the root,** as a tester of whole trees found. Such a command first asks the mount for its cluster, was turned away there, and took the path for a local one. That question now waits in the same way: `a_users_command_with_a_path_from_the_root_waits_for_its_turn_too`.
