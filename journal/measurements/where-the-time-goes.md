# Where the time goes

## The question

One machine can't hold 4,000 whole jobs, and has neither the packets' cost nor a real store. **When 4,000 workers each run one job on 16 servers, how far is that from the hardware's limit, and what do they wait for?**

    scripts/bench-machines load NAME START --once --files N --seconds LIMIT --threads 3    # on each client machine
    scripts/machine-load record                                                             # on every machine

With `--once` all workers start within 2 s, with no cap on their rate, and each runs one whole job. So all unpack together, and all build together, which is harder on the store than a farm whose jobs are out of step.

## Before homes, blocks and the single index: dbc5f13f

There were 16 servers of 8 cores with 32 shards, 40 client machines of 4 cores, and 34 Garage nodes, all but two of 2 cores, with one copy and fsync. A round trip took 2 ms or more.
The machines are virtual. Their packets pass through tunnels that use their own cores, and their hosts withheld up to half of those. It is one run.

**The trees had 10,000 files, a twentieth of the full size.** This build needs 900 GB of disk for the full size, and 16 of these servers have 384.
A first run with 50,000 files saved about 400,000 changes a second, and was ended after two minutes, since it would have needed over twenty. Its 4,000 dead workers' sessions were still ending in the first 15 s of the second.

**The job did not end.** In its limit of 420 s, 2,301 of the 3,900 workers whose reports were fetched finished it, at 175,000 saved changes a second. No answer was wrong, but **1,028 healthy sessions were evicted.**

**The limit is about 60 s.** The 110 million changes take 2 µs each of the servers' processors and 22 µs of the clients', which is 2 s and 15 s on these cores. The builds' 66 GB take 60 s at the 35 MB/s that such store nodes have been seen to take.
Half of the workers needed 6.5 times that.

| Phase | Half had ended, s | 90%; the last | Workers that ended it | Their mean time in it, s | Of which waiting for |
|---|---|---|---|---|---|
| Unpack | 102 | never | 3,343 | 101 | Names in scratch directories 73%, the store 17%, their own shard 11% |
| First sync | 104 | never | 3,342 | 1.9 | The sync 75%, the benchmark's inspector the rest |
| Build | 349 | never | 2,348 | 194 | **The store 89%,** scratch 8%, their own shard 3% |
| Remove | 390 | never | 2,301 | 26 | Scratch 78%, the store 12%, their own shard 6% |
| Last sync | 391 | never | 2,301 | 0.8 | The sync |

| Calls that had to wait | Number | Typical | Slowest 1% |
|---|---|---|---|
| A name in a shared directory | 1,866,000 | 45 ms | 2.1 s |
| Any other name | 55,000 | 174 ms | 17 s |
| `write` | 155,000 | 3.6 s | 31 s |
| `syncfs` | 7,300 | 0.58 s | 13 s |

| The median machine, while most unpacked (while most built) | Server | Client | Store |
|---|---|---|---|
| Computing, share of its cores | 10% (7%) | 10% (7%) | 4% (7%) |
| In the kernel, mostly for packets | 22% (21%) | 18% (18%) | 10% (26%) |
| Waiting for the disk | 1% (1%) | 0 | 4% (12%) |
| Withheld by the host | 11% (16%) | 9% (12%) | 3% (2%) |
| Idle | 55% (53%) | 63% (62%) | 81% (48%) |
| TCP segments in, a second | **54,000 (53,000)** | 17,000 (17,000) | 1,200 (1,600) |
| Time that the disk is busy | 22% (25%) | 0 | 15% (**55%**) |

**Why the last were last.** About 560 workers never ended their unpacking, most of them since they were evicted. The scratch directories of shards 14 and 30 had one leader, which was overrun by packets. Those shards changed leaders, and evicted 930 sessions that had not answered in time.
The others were still waiting for the store.

**So the machines mostly waited, and it is their coordination that must change.**

- A server takes as many packets at 80,000 changes a second as at 800,000, and that is all that its tunnel carries. They are upkeep, which a home server for each mount removes.
- The store took about 450 writes a second, and clients answered by making their packs smaller. [They now make them larger.](../decisions/contents/pacing.md#a-store-that-is-short-of-requests)
- 27 of the collector's requests to delete ran out of their 60 s.

**The next question:** with homes, one index, packed inodes and larger packs, does the same job end, and what stops it then? One machine has no tunnel that fills.
