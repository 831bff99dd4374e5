# Seeing the jobs

**Problem.** Nothing listed claims, a dead worker's each needed `remove --force` on a mount, and `du` through a mount had not ended after 20 s on one job's 876,000 files. After 900,000 files a worker's `/metrics` showed 10 changes.

| Question | Considered | Chosen |
|---|---|---|
| Where sizes come from | A running total for each directory or claim, which every change would pay for, on the path that the farm's rate depends on | Leaders count on a copy of their shard when asked. `jobs` reads the stamps, and `du` walks, with one round for each hop between shards |
| Who ends a dead worker's claims | The operator's command as a client, which would need a client's certificate and the store's keys | The server of the claim's shard, as it removes expired trees. It names the claim's token, so a newer job there is spared |
| When a job is dead | When its sessions have ended, which takes an hour if it is in nobody's way | When they have been silent. That can be wrong, so nothing acts on it: `evict` goes by the worker's name |
| What a worker is called | Its host alone, which does not tell apart the mounts of one machine | Its certificate or its host. `evict` refuses a certificate that several hosts use |
| A job's metrics | A port for each job; or the mount asking each daemon at a scrape, which a stalled job would hold up | Each daemon sends its figures every second and at its end |
| A path from the root, for `remove` | Any path that is not on a mount. Then `remove /home/x` on a worker whose mount is down, or with a typing error, would remove the cluster's `/home/x` | Only if its first name exists on the mount and not on the machine |
