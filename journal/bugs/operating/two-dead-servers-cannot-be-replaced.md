# Two dead servers could not be replaced (H8)

**How it showed.** Of six servers, one of each shard died. Both shards served, but `replace-server` never ended, in either order.

**Cause.** The command left out only its own leaver. It waited for the shards that were placed on the other dead server, and placed more there.

**Fix.** Shards are spread over the servers that answer, and the command names those that it passes over. If the rest are too few, a silent one keeps its place, and is not waited for.

**Test.** `two_servers_that_are_dead_at_once_are_replaced_one_after_the_other`.

**Cost.** A server that is only down for a moment during such a command loses its shards, until `add-server` is run with its address.
