# A quota missed directories that had just moved

**Symptom.** In one of the simulator's 200 seeds with quotas, a lone writer made a fourth file under a limit of three. No fault was involved: the balancer had moved two directories of the tree to another shard.

**Cause.** A client adds up its latest reading of each shard. The old shard's new reading no longer had those directories, and the new shard's had yet to arrive. A call that came in between went by the sum.

**A wrong first cure.** A call that had asked for new readings was made to wait for all of them. The scenario that was written for it still failed: a call that only glances at the accounts gives up after 100 ms, and any other call can meet the same half-updated sum.

**Cure.** A meter remembers by how many files a reading has fallen, if the tree leads on from that shard, until every shard has been read since. A call that would not fit with those counted waits for new readings. No call is refused for them.

**What is left.** A directory that moves between two shards' answers to the same round of questions is in neither. That lasts until the next round, and lets in one file for each such directory.
`a_full_tree_stays_full_if_a_directory_moves…` stages that.
