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

## Small trees again, with one change at a time

The machines were like those before, with 4 cores for the marks and no real mounts. Each row is one run, on the same cluster, in this order. The rate is what it reached after its first 30 s.

| Build | Cap for a worker | Million a second | A shared name, median, ms | `syncfs` p50; p99, s |
|---|---|---|---|---|
| With the store's changes, and the slow servers' | 580 | 1.4 to 1.6, and once 1.8 | 73 | Its run had a power cut |
| And with [quicker shared names](../decisions/shards/waits-for-shared-names.md) | 580 | 1.7 to 2.0 | 41 | 0.45; 1.7 |
| The same | 900 | 2.2 to 2.4 | 47 | 0.37; 0.86 |

The node for the marks now used 0.6 cores. A worker that waits does not make up for it, so a cap of 580 can't give 2.26 million: each shared name costs about half of the time that the 53 changes around it may take.

**All servers lost their power for 5 s** in the first of those, and dropped what they had not synced. All shards had leaders within 10 s of the restart, but the rate was back only after 47 s, since writers waited for the new leader's index. No answer was wrong, and nobody was evicted.
`fsck --quick` later found 54 million inodes sound, in 24 s.

## The full size: 2c5bb1b

[The manual](../../docs/PERFORMANCE.md#the-farm-on-many-machines) has the set-up. At b937aa29 it had this run's plot and faults. The generators had 4 cores and 16 GiB each. The servers' data was too large for the disks that drop unsynced writes, so **these power cuts only killed the processes and their connections.**

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Million a second | 1.8 | 2.2 | 2.4 | 2.4 | 2.3 | 2.4 | 2.3 | 2.3 | 2.7 | 2.8 | 2.4 | 2.3 | 1.9 | 2.2 | 2.0 | 2.1 | 1.8 | 1.4 | 1.1 | 0.9 | 0.8 |

Those are means of the readings in `docs/data/whole-farm.csv` at b937aa29. A reading leaves out the shards that have changed leaders since the one before.

**The limit was the cap,** 3.1 million a second, at which a whole job takes 690 s. The farm ran at 71 to 90% of that while it was well, and no machine was full:

| The median machine: seconds 60 to 370; 540 to 620; 1,130 to 1,280 | Server, 8 cores | Generator, 4 | Store, 2 |
|---|---|---|---|
| Cores computing | 1.6; 1.9; 1.4 | 1.2; 1.2; 0.5 | 0.2; 0.3; 0.3 |
| In the kernel, mostly for packets | 2.1; 2.1; 2.0 | 0.8; 0.8; 0.7 | 0.4; 0.5; 0.5 |
| Waiting for the disk | 0.1; 0.1; 0.1 | 0 | 0; 0.1; 0.1 |
| Withheld by the host (the most) | 1.0 (4.2); 0.7 (4.1); 1.2 (2.8) | 0.4; 0.3; 0.3 | 0.2 |
| Idle | 2.9; 2.7; 2.8 | 1.6; 1.5; 2.2 | 1.2; 1.0; 0.8 |
| MB in; out, in the first span | 42; 34 | 2; 37 | 32; 1 |

There are no times of phases, and no waits of single calls, since the generators' reports were lost.

**It collapsed at second 1,047,** after sagging for a minute or two. Shard 0, which has the index, then changed leaders every 20 to 50 s. Writers uploaded what they had shared before, and the shared packs were read again and again.
The balancer runs there too, and had not replaced the destroyed server after 670 s, where it waits 600. The four new shards had a twentieth of the others' load after four minutes.

**A wrong guess.** Some store nodes' disks were nearly full just then, which looked like the cause. On one, 15.5 GB was MinIO's trash and 8 GB was objects, nearly all under eight minutes old. So the collector keeps up. Emptying the trash did not bring the rate back, though a full disk may have begun the sag.
`scripts/bench-machines` now has MinIO empty it every 10 s, which is untested.

**The last power cut** came while the destroyed server still had its replicas, so seven shards rightly waited for it. `deputy override` then took 8 s for each, one after another.

**What was checked.** Eleven kept trees were right from another machine after the override. The judge of the five recording mounts, whose records end before the last power cut, found **two violations of progress,** which are waits that were too long, and none of any other promise.

**Mistakes in the running of it.**

- The generators give up after 120 s without an answer, with no report. That lost the reports of two runs. End them with SIGUSR1 before any fault that may need an operator; `scripts/bench-machines` now lets them wait 900 s.
- The machine that had the judge's text and the verdict of `fsck --quick` was given up before those were fetched. **So the two violations are untraced, and nothing is known of that `fsck`.**

## The next questions

One machine can age the sources, but it can't ask the index as much as 4,000 workers do, nor fill 16 servers.

1. With the index's cures, does the full size hold 2 million changes a second for a whole job on every worker, through the same faults, and with what time for syncs?
2. Is the destroyed server replaced, and does the farm then come back from a power cut on all servers by itself, with a clean `fsck`?
3. What is the peak on 8 servers and on 16, and what do 20,000 workers make?

## The first run with the mended index

The build was ca1e1ca1 with the three changes that end in 73ba8b4d, and the five that end in 0883208b. It had [approvals by pack](../decisions/contents/approving-packs.md), but not the balancer's rest for a busy index (3c4bf6a6). The machines and the load were as before, and the rates are now the generators' own.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 | 17 | 18 | 19 | 20 | 21 | 22 | 23 | 24 | 25 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Million a second | 2.3 | 2.7 | 2.7 | 2.6 | 2.7 | 2.6 | 2.3 | 2.7 | 2.9 | 2.8 | 2.8 | 2.8 | 2.8 | 2.7 | 2.6 | 2.7 | 2.9 | 2.8 | 2.7 | 2.7 | 1.3 | 0.6 | 0.9 | 0.7 | 0.6 |

**The sag is gone.** The index got 400,000 hashes a second while sources were new, and then a steady 150,000 to 200,000. Syncs between the faults took 0.45 s at p50, and 1.6 s at p99.

| Second | Fault | Percent of the two minutes before, in means of five seconds |
|---|---|---|
| 187 | The busiest server loses its power | 93, 84, 99, 96 |
| 292 | One is slowed | 89, 95, 101, 102 |
| 402 | Server 0, with the index, is destroyed | 46, 34, 51, 57, 54, 91, 105. Shard 0 changed leaders a second time in there |
| 552 | A twentieth of the workers are cut off | 94, 93, 93, 95, 95, 88, 95 |
| 672 | Four shards are added | 104, 106, 101, 102 |
| 1,231 | All lose their power | Nothing for 55 s, then 47 at best, and 17 after 280 s |

**The last fault found three bugs,** none of which one machine had shown.

1. The shards waited 42 s for one reading of the marks, since [the clients' listings had buried that node](../bugs/restores/listings-starve-a-cold-start.md).
2. The balancer moved shard 0 again, and so emptied its index a second time.
3. The new era [emptied every worker's cache](../decisions/contents/disk-cache.md#shared-packs-outlast-eras), and the store could not serve the fetches. That made the collapse last.

One real mount was evicted during it, and lost nothing. The judge found 19 reads and three other calls that waited too long. With the fault's end put at the return of the leaders, it still finds four reads.
All 1,574 jobs on real mounts gave 0, and 30 kept trees were right. `fsck --quick` found no violation in 408 million inodes and 379,113 packs. It took 499 s, nearly all for the packs, at 800 headers a second.

## The whole run: c3ce021d

It had the cures of those three. [The manual](../../docs/PERFORMANCE.md#the-farm-on-many-machines) has its figures, and `docs/data/whole-farm.csv` its rates.

| Minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 | 16 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Million a second | 2.58 | 2.73 | 2.63 | 2.66 | 2.68 | 2.47 | 2.81 | 2.89 | 2.98 | 2.78 | 2.92 | 2.93 | 2.98 | 2.92 | 2.79 | 2.59 |
| `syncfs` p99, s | 0.7 | 1.1 | 1.3 | 1.4 | 1.5 | 5.6 | 1.5 | 1.2 | 0.9 | 1.5 | 1.3 | 1.9 | 1.1 | 1.8 | 1.9 | 2.9 |

| Minute | 17 | 18 | 19 | 20 | 21 | 22 | 23 | 24 | 25 | 26 | 27 | 28 | 29 | 30 | 31 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Million a second | 2.75 | 2.70 | 2.87 | 2.84 | 2.73 | 1.29 | 2.54 | 2.72 | 2.37 | 2.65 | 2.63 | 2.41 | 2.64 | 2.83 | 2.81 |
| `syncfs` p99, s | 2.7 | 1.6 | 1.1 | 1.0 | 1.0 | 31 | 1.9 | 1.9 | 2.6 | 2.9 | 1.4 | 2.2 | 1.8 | 0.8 | 1.0 |

The three cures went in together, so their gains can't be told apart. Each generator took in 3 MB/s after the cold start, against 24. The last shard had its leader 29 s after the restart, against about 50, and why the shards took turns is not traced.

- **Shard 0 changed leaders at second 347,** eight seconds after the slowed server had been let go. The old leader's log went with its machine, so the cause is unknown. That is also why the destroyed server no longer had the index, and cost nothing.
- **The rate is uneven without faults too.** Of the means of five seconds between faults, 24 were at 80 to 89% of the two minutes before. Hosts withheld up to five of a server's eight cores.
- **Twenty-seven workers had no whole job** in 1,900 s. The reports don't say which, or why.
- **The pending changes at the last power cut were not counted.** A worker soon stops at a shared name, so they were probably far fewer than the 10 million that were asked for.
- **The judge found nine reads that waited too long.** With the last fault's end put at the return of the leaders, it finds none. The two violations of progress in 2c5bb1b's run did not recur, now that a probe of all shards is recorded in parts.
- **Two machines were lost by chance:** the store's node for shard 7 at about second 1,840, and server 3 after the load had ended. The rate held. An empty node took the store's place, so that the last syncs could end. `fsck --quick` then went through 526 million inodes in 355 s. It lists only 1,000 violations, and all of those were packs of shard 7, so it could have hidden others.

The median server had 1.9 cores computing, 2.3 in the kernel and 2.9 idle, with 64,000 TCP segments a second coming in. The store's nodes were three fifths idle.

## The peak, and 20,000 workers

[The manual](../../docs/PERFORMANCE.md#the-peak-and-20000-workers) has the rates. The build was that of the first run above. Eight servers had 20 shards, and so 20 nodes of the store.

| | 8 servers | 16 servers | 19,968 workers |
|---|---|---|---|
| Thousands a second, in each ten seconds | 1,039; 1,584; 1,747; 1,458; 1,337; 1,367 | 1,004; 1,689; 2,498; 3,261; 3,344; 3,469 | 859; 1,472; 1,653; 1,795; 1,865; 1,830 |
| The median server's cores: computing; in the kernel; idle | 1.7; 2.2; 2.9 | 1.7; 2.4; 2.9 | 1.7; 2.3; 2.7 |
| Servers' µs for a change | 13.7 | 13.8 | 23.0 |
| A shared name, p50, ms | 36 | 39 | 106 |
| Share of workers' time in shared names, by that median; in writes that wait for a shard | 25%; 29% | 45%; 13% | 20%; 14% |

**What stops each is waiting, with a third of the servers' cores idle.** All three spend about 2.3 cores in the kernel, on 60,000 to 80,000 TCP segments a second, and the machines' tunnels take 1.3 cores. So our guess is that the packets are the limit. Sixteen servers were still gaining when the minute ended.

**What 20 million a second would take,** by arithmetic: 280 cores of servers at 14 µs, 14 GB/s into the store, and six times the packets, so about 100 such servers. Two things would not divide. The index's one thread would get over a million new hashes a second, and the busiest shared directory a fifth of all shared changes.
