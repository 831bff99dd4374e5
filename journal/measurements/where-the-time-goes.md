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

## With homes: fbba7a1e

The job was the same, with 10,000 files. A first try to borrow the same 90 machines failed, so there were 16 servers of 6 cores, 32 client machines of 3, and 18 Garage nodes. Sixteen of those took the shards' packs, with 2 cores each: as many for keys as before, and half as many for bytes.
The changes were not measured apart, and the hosts differed.

**All 4,000 jobs ended, in 268 s,** at 413,000 saved changes a second. No answer was wrong, no call failed and nobody was evicted. Unpacking ran at 1.7 million a second.

**The limit is about 125 s,** so this is 2.1 times that, and half of the workers were done in 1.3 times. The builds' 66 GB take that long at the 33 MB/s that the median store node took with its queue full. The processors would need 30 s.

| Phase | Half had ended, s | 90% | The last | The first 90%'s mean time in it, s | Of which waiting for |
|---|---|---|---|---|---|
| Unpack | 28 | 37 | 48 | 27 | **Names in scratch directories 95%,** their own shard 3%, the store 2% |
| First sync | 29 | 38 | 56 | 1.0 | The sync 46%, the benchmark's inspector the rest |
| Build | 145 | 205 | 257 | 108 | **The store 85%,** their own shard 10%, scratch 5% |
| Remove | 158 | 216 | 268 | 15 | Scratch 46%, the store 32%, their own shard 6% |
| Last sync | 158 | 216 | 268 | 0.2 | The sync |

| Calls that had to wait | Number | Typical | Slowest 1% |
|---|---|---|---|
| A name in a shared directory | 2,069,000 | 41 ms | 0.51 s |
| Any other name | 56,000 | 74 ms | 29 s |
| `write` | 96,000 | 0.11 s | 28 s |
| `syncfs` | 8,000 | 0.27 s | 1.05 s |

| The median machine, while most unpacked (while most built) | Server | Client | Store |
|---|---|---|---|
| Computing, share of its cores | 20% (11%) | 35% (8%) | 4% (21%) |
| In the kernel, mostly for packets | 32% (24%) | 23% (14%) | 10% (34%) |
| Waiting for the disk | 2% (2%) | 0 | 5% (10%) |
| Withheld by the host | 10% (14%) | 4% (11%) | 5% (6%) |
| Idle | 32% (46%) | 34% (66%) | 77% (26%) |
| TCP segments in, a second | 48,000 (29,000) | 14,000 (7,000) | 1,000 (4,100) |
| Segments sent again, a second | 2 (2) | 4 (18) | 0 |

**Why the last were last.** The tail is 52 s, nearly all of it in the build, where the last tenth waited 160 s for the store and the others 91. A job's packs all go to one store node. Those whose hosts withheld a third or more of their processors took 9 to 19 MB/s, and the others up to 55.

**What stands in the way.**

- Garage commits its keys on one thread, which was full at about 25 writes a second on each node. Packs grew to 1.25 MB on average, from 0.27.
- A worker waits for a scratch name once in 53 changes. At 2 million a second that leaves 106 ms for each, and the mean while unpacking was about 120. The round trips are 5 ms of that. The rest is queues and beats, and is not traced.

**The next question:** would another store take more for the same cores? On nine machines, with `--no-repeats`, a MinIO node of 2 cores took 98 to 110 MB/s with its processors full, which is three times Garage's median. So `scripts/bench-machines` now starts MinIO.
Its data directory has `chattr +D`, which on ext4 does for a tree what the guide's `dirsync` does for a mount. Only the latter has been through power cuts.
A first try on those machines measured nothing about the store: its 240 workers unpacked new sources at 330 files a second each, and the store was mostly idle.

**The next question:** does the full size, 850 million files, fit on 16 servers, and where does its time go?

## The full size: c956becc

4,000 workers had trees of 200,000 files. There were 18 servers of 6 cores, since 16 of these disks would only just hold the peak, and 40 client machines of 3 cores. There were 64 shards, so that each of 64 MinIO nodes of 2 cores could take one shard's packs. It is one run.
The generators outgrew their 12 GiB, so they were given swap in the third minute, and used it throughout the builds. **That slows the later phases, and is no cost of the product.** The first generator had not reported when the machines were given back, so 3,900 workers count, and the servers' own counters were not compared.

**It held 2.2 to 2.8 million changes a second from second 20 to 160, and 869 million inodes at its peak, in at most 12.5 GB on a server. But the job did not end.** In its limit of 1,700 s, 378 workers finished, and the mean was 891,000 saved changes a second.
No answer was wrong. Three sessions were evicted; two are in the servers' logs, for not answering a recall, while their machines were swapping. Two calls then failed.

**The limit is about 400 s.** The 2.2 billion changes take the generators' 120 cores that long at 22 µs each. The builds' 1.3 TB take the store 210 s at 100 MB/s a node. By its last rate the job would have needed about 2,200 s, which is 5.5 times the limit.

| Phase | Half had ended, s | 90% | The last | Workers that ended it | Mean time of the first 90%, or of those, s | Of which waiting for |
|---|---|---|---|---|---|---|
| Unpack | 805 | 1,305 | never | 3,860 | 862 | **Writes 63%,** names in scratch directories 36% |
| First sync | 810 | 1,310 | never | 3,860 | 6.6 | The sync 89% |
| Build | 1,392 | never | never | 2,966 | 509 | Scratch 44%, writes 42%, their own shard 11%, reads 3% |
| Remove | never | never | never | 378 | 497 | Scratch 66%, writes 30% |
| Last sync | never | never | never | 378 | 0.5 | The sync |

| Calls that had to wait | Number | Typical | Slowest 1% |
|---|---|---|---|
| A name in a shared directory | 26,309,000 | 78 ms | 0.43 s |
| Any other name | 251,000 | 0.47 s | 11 s |
| `write` | 1,808,000 | 0.41 s | 21 s |
| `read` | 736,000 | 0.18 s | 0.66 s |
| `syncfs` | 7,800 | 1.0 s | 18 s |

| The median machine: seconds 30 to 150; 300 to 700; from 1,000 | Server | Client | Store |
|---|---|---|---|
| Computing, % of its cores | 24; 18; 20 | 44; 16; 22 | 1; 1; 13 |
| In the kernel, for packets and the clients' swap | 33; 26; 27 | 22; 16; 46 | 3; 3; 22 |
| Waiting for the disk | 2; 2; 2 | 0; 0; 4 | 0; 0; 2 |
| Withheld by the host | 11; 12; 14 | 6; 11; 8 | 2; 3; 7 |
| Idle | 27; 40; 35 | 25; 57; 17 | 96; 94; 56 |
| TCP segments in, thousands a second | 50; 37; 41 | 13; 8; 15 | 0.6; 0.6; 4.4 |

**Why the last were last.** The last tenth to unpack waited 900 s in writes, against 540, and 440 s for scratch names, against 310. The median store node was idle meanwhile, so those writes waited for something that all share. Two things were busy, and which of them counts for more is **not traced:**

- **Shard 0's leader,** which has the index. It copies every new source into a shared pack, at 40 MB/s. At second 160, when the rate fell, it also began to read packs again that were two minutes old and still in use. The store node with the shared packs then sent up to 134 MB/s instead of 45, and took 15 to 25 MB/s of new copies instead of 40. At times the leader's host also withheld 2.3 of its 6 cores.
- **One store node,** which used a whole core for 5 MB/s, so for small objects. Later the node of shard 5 answered with 429. A busy scratch directory's shard shelves each small pack as an object of its own, which would do that.

One store node's disk filled at second 1,471. Clients sent 1.31 times the new bytes, in packs of 720 KB on average.

**What stands in the way,** in order: the reading and copying of shared packs on one server; shelving many small packs as one object; the 78 ms for a scratch name, where 2 million a second allows 117 on average and the round trips take 5; and 122 MB of the generator's memory for each worker.
[A later run](the-farm-through-failures.md) found the store's node for the marks full, which may be what those writes waited for, and has the next table.
The next run needs client machines of 16 GiB or more, and counters for what a waiting `write` waits for.
