# Full servers removed no kept tree

**Found by** a tester of limits.

**How it showed.** Jobs with `--keep` filled the servers, which then stayed full.

**Cause.** The rename to `.deputy-expired-N` makes a name longer, so the server's own client got `ENOSPC`.

**Fix.** A leader does not count that rename as growth, and a server's client does not ask for room for it. It adds under 60 bytes, once for each tree. Mounts still ask, since a leader of format 10 would evict them.

**Test.** `a_full_shard_lets_a_server_move_an_expired_tree_aside`, in the simulator.
