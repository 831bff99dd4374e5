# `remove-server` chose a server that could not join, and never returned

**Found by** a tester of the operator's tools.

**Cause.** A server keeps a copy that an override has passed over, and so can't join that shard. The commands placed shards by their number alone.

**Fix.** Such a place goes to the least used server that can take it. If there is none, the command names the server that needs an empty disk, and waits for that.

**Cost.** The shards can be less evenly spread.

**Test.** `admin: membership::tests::a_server_that_cannot_join_a_shard…` has the choice. No test in CI runs the command after such an override.
