# A disk from a time that a restore gave up replaced the good replicas

**Found by** a tester of the operator's tools.

**How it showed.** One server missed a restore of disks and store, and later started without the store for a few seconds. Its history replaced the others', or was spliced into theirs. `accept-store` did the same.

**Cause.** A server that could not have its stamp vetted took part after 2 s. Terms repeat after a restore, so Raft took the two logs for one.

**Fix.** Such a server hears nobody until the store has vetted its disk, or a peer has vouched for it. It replays its logs, and claims the name of each shard's era. A peer vouches if its own replicas have been through those.
`accept-store` asks the same of a disk whose shards others serve.

To wait for the store alone would keep a restarted server out for all of an outage. To have peers look for its stamp fails in an outage too, and `accept-store` clears the stamp.

**Tests.** `restores::*` in the server's tests.

**Cost.** Without the store, a server joins only after its replay, and only if a peer holds one of its shards.

## Three more ways in

Each was found by reading, and then staged.

| | How it showed | Fix |
|---|---|---|
| Its checkpoint is damaged | It had no era to show, and was vouched for. Its hard state then gave the others the members of the lost time | A replica that is let in without the store forgets what it knew of eras beyond its log |
| `accept-store` while no shard serves | The command took it | It needs vouching also if most copies are on servers that are content with the store |
| The same, after a restore from snapshots | Its eras were the others' | The command refuses a disk that has committed what all of those lack |

To refuse a damaged disk until the store is back would keep a healthy cluster's server out for all of an outage.

**Tests.** `restores::a_disk_from_a_lost_time_whose_checkpoint_…` and `restores::accepting_…`.
