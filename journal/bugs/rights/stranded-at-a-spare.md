# With five servers, a leader that clients could not reach stayed

**Found by** a tester of the core.

**How it showed.** Some mounts were cut off from the leader alone, and waited for as long as that lasted. Once [they tried every server](search-for-a-leader-circles.md) it still took 6.5 s.

**Cause.** They told the next server, which held no replica. A leader gives way for a minority only to the voter at which they are stranded.

**Fix.** A spare at which clients are stranded names another voter for a second, and they go there.
To count them for any voter instead would let one mount that reaches only a spare pass leadership round for good.

**Test.** `a_leader_among_five_servers_gives_way_for_stranded_clients`.

**Cost.** Other clients that ask that spare meanwhile take one more round trip.
