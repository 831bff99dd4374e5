# The farm through failures

## The question

One machine can't cut a server's power, and has neither the packets' cost nor a store on many machines. **At 2 million changes a second on 16 servers, how long does each fault of a farm cost, and is anything lost or anybody evicted?**

The machines are virtual, with round trips of 2 ms or more. Their packets pass through tunnels that use their own cores, and their hosts withheld up to half of those.
The store is a MinIO node for each shard, one for shared packs and one for the marks, as `scripts/bench-machines` starts them: one copy, synced.

## Small trees first: fe4b623d

Trees of 10,000 files put every phase of the job into each minute, and let the servers' disks be ones that drop unsynced writes at a power cut.
There were 16 servers of 8 cores with 32 shards, 34 store nodes of 2 cores, 39 generators of 3 cores with `--rate 580`, and 100 real mounts. Of those, 95 ran `scripts/farm-worker` and 5 recorded their calls. It is one run of 480 s.

**It made 0.9 to 1.6 million changes a second, and did not come back after all servers had lost their power.** The rates are from `deputy status`, every 5 to 7 s, since the generators gave up without a report.

**The store's node for the marks was full from the start, and all others were two thirds idle.** That hid the cost of the other faults. A capture of its requests showed three causes.

| Found | Effect | Mended by |
|---|---|---|
| After each upload a mount read the newest stamp. That was another key each second, but always under one prefix. | 1,200 requests a second filled the node, and so set the farm's rate. The run at full size [waited in writes](where-the-time-goes.md#the-full-size-c956becc) with its store idle, which was blamed on the index. That node was not looked at then. | Looking for a small object under any shard's prefix |
| All 16 servers added tickets at once, so a stock of 256 numbers was 1,747 objects. | Every reading of the marks paged through them. | Only the first shard's leader adds them |
| A server whose readings of the marks time out loses its store lease, and its leads. | With no fault, 15 of 32 shards changed leaders at second 80, and the rate fell to a tenth for 10 s. After the power cut, half of the shards had leaders within 30 s, lost them again, and all had them only after 120 s. | The two above, and shorter listings |

Until that power cut, no healthy worker was evicted by one server's power cut, a slowed server, a destroyed one, a twentieth of the workers cut off, or four more shards. Adding those took 19 s.
All 421 jobs that ended on real mounts gave 0. The 180,000 calls that were recorded until the power cut broke no promise. `fsck` and the kept trees were not checked, since the cluster was not serving.

**The generator fetched what a mount would not.** It kept the shared parts of its files in memory, as a mount's disk cache does, but not what it had uploaded itself. Four workers with full trees fetched 65 GB, while the one with a real disk cache fetched nothing. It now keeps both.

**The next question:** with those mended, and the work on shared packs spread over the servers, does the full size hold its rate for whole jobs, and through the same faults?
