# A server with a full disk won an election, and the shard stood still (H4)

**How it showed.** One server's disk was full, and the servers or the leader restarted. Nobody served until room was made, though two servers were well.

**Cause.** A candidate asks for votes while it syncs its own, so that [slow disks](../../decisions/replication/slow-disks.md) work side by side. It then won with its term not on disk. Such a leader may send heartbeats but no
entry. So no follower timed out, and none counted as healthy enough to take over.

**Fix.** It still asks at once, but counts no vote until its own is synced (`Election::step`). If that never happens, the others time out and elect one of themselves.

**Tests.** `a_server_whose_disk_is_full_wins_no_election`. `a_leader_whose_disk_fills_just_after_its_vote_hands_over` covers the next moment, which already held.

**Cost.** When the first in line has a full disk, an election takes one more timeout, about a second.
