# A write to a contested file starved while other programs kept the buffer full

**Found by** the simulator, in seed 1000000917, with no fault. A write waited 7.5 s.

**Cause.** A write needs room in the mount's buffer and its file's right at one moment. It asked for the right when there was room. By the grant, other programs had taken the room, and it gave the right back to the other mount. That could repeat for as long as a large copy lasted.

**Fix.** A write that has once lost its right in that way waits for room only before it asks again. It then goes ahead at the grant.

**Cost.** The buffer can pass its limit by one write for each such call. Their bytes are in memory already.

**Test:** `a_write_to_a_contested_file_gets_its_turn…`, which fails without the fix.
