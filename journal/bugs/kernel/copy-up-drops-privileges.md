# An overlay's copy-up dropped setuid, setgid and capabilities

**Found by** a tester of the clients. `mv sudo sudo.real` in a container took 4755 to 755, and `ping` lost its capability.

**Cause.** A copy-up sets the extended attributes, the size, the mode and then the owners, and asks for no privilege to be dropped. FUSE flags every change of owners, and the client core dropped capabilities at each change of size or owners.

**Fix.** A setattr that comes from a copy-up takes nothing away. See [the rule](overlay-keeps-setuid.md), and its cost. A mount that can't read stacks still drops them, which is the cautious answer.

**Test.** `overlays::a_copy_up_keeps_a_files_privileges…`.
