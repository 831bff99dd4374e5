# A quota missed directories that had just moved

**Symptom.** In one of the simulator's 200 seeds with quotas, a lone writer made a fourth file under a limit of three. No fault was involved: the balancer had moved two directories of the tree to another shard.

**Cause.** A client adds up its latest reading of each shard. The old shard's new reading no longer had those directories, and the new shard's had yet to arrive. A call that came in between went by the sum.

**A wrong first cure.** A call that had asked for new readings was made to wait for all of them. The scenario that was written for it still failed: a call that only glances at the accounts gives up after 100 ms, and any other call can meet the same half-updated sum.

**Cure.** A meter remembers by how many files a reading has fallen, if the tree leads on from that shard, until every shard has been read since. A call that would not fit with those counted waits for new readings.

**That left** a directory that moves between two shards' answers to the same round of questions. It is in neither if its new shard answers first, and in both if its old one does.

| Option | Verdict |
|---|---|
| Count a directory where it was born, by its forward | No move would change an account. But the forward goes some time after the directory, so `rmdir` would free its room late |
| Have readings give their forwards and their foreign directories, and wait until those agree | A walk that gives a tree a quota charges no forward, so they would never agree |
| **Date each fall or rise by its answer, and wait for readings that are asked for after that** | Taken |

A first reading has nothing to be compared with, so it counts as a large change. A shard also says how many directories it has prepared to take, since the old shard commits first.
Each change is dropped by itself, or a client that keeps removing files would hold the call up for good. Only a call whose outcome they could change pays the further round trip, and it asks again for two seconds at most.
