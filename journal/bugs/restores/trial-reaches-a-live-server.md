# An override on a trial of a backup stopped a live shard

**Found by** a tester of the servers.

**How it showed.** The trial's `cluster.toml` was from before an `add-server`. Its `status` showed the live newcomer as its own, and its override fenced that server.

**Cause.** A server that the file does not list is called at the address in the roster, which is on the copied disks.

**Fix.** A server does not start if its file gives every server a new address and lacks one of the roster's. A file may have its own ways to reach the same servers, so those are saved with the roster, and don't count as new.

**Test.** `server: membership::a_copy_at_other_addresses_does_not_start_…`.

**Cost.** A cluster that moves as a whole needs a complete file. A trial whose file itself names a live server still reaches it.
