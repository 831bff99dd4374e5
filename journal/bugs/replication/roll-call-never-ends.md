# In a large farm a preferred leader never got the lead

**Found by** the engineer who ran the farm on 16 servers.

**How it showed.** Four of the balancer's first ten orders to move a lead had not been carried out up to twelve minutes later. Their placements had changed, and no transfer was ever tried. Those shards also kept about 70 more sessions than the others.

**Cause.** Before a transfer the leader hails its quiet sessions, and gives them 250 ms to answer. Each session that had gone quiet meanwhile started that time again. With 3,900 workers that each use a shard now and then, one always had. The hails also kept every session renewing for as long.

**Fix.** The time starts again only if more than one session in fifty is quiet. They are still all hailed. With fewer than fifty sessions nothing changes.

**Test.** `a_crowd_is_asked_to_reach_a_successor_although_a_few_are_always_going_quiet`.

**Cost.** A leader may count up to a tenth too few clients when it weighs a transfer.
