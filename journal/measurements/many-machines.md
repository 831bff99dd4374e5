# The farm with contents on many machines

## The question

At 46539c7, 62 machines with S3 saved 183,000 changes a second, and lost files. Since then no key is written twice, the index answers from memory, and idle sessions go quiet.
One 32-core machine now saves 600,000 with its processors full, and keeps most of its rate on a slow store. It can't show more.
**Does 2,000,000 now take only more processors? If not, what stops it?**

The first run repeats the old one, so that the two compare: 32 four-core clients, 16 eight-core servers with 32 shards, 14 four-core Garage nodes, 4,000 sessions, trees of 10,000 files, two minutes.

## First run: one shard's packets, and then the store

Commit 0655f393 saved 357,000 a second, against 183,000. Clients sent 1.07 times the new bytes, and no read failed. One healthy worker was evicted, by a server that had lost 40% of its processors. `fsck` did not end within the minute that it was given.
With `--scratch-percent 0`, for a minute, it saved 861,000.

- No machine's processors were full. But the server with the scratch directories took 57,000 packets a second, and sent 700 again each second. That is about all that one of these machines can take.
- The balancer ordered 122 moves. The busiest directories never moved: one of their thousands of writers was always waiting for the store.
- Without those directories, the store was the limit, at about 300 MB/s in and as much out. The farm makes 750 to 880 new bytes a change, so 2,000,000 needs five times that.
- Requests that deleted a thousand keys ran out of time.
- A server on which 4,000 sessions merely held a right took 26,000 packets a second for it.

**The next question:** with the scratch directories spread from their first file on, and a store of three times the size, what is the limit? One machine has neither the packets' cost nor the store.

## Second run: the store's requests

An empty directory was meant to move at its first entry. But the second writer's recall took it away while the first still waited for its new shard. The first now keeps it for those few round trips.
With that, and 20 eight-core store nodes, the farm saved 1,158,000 a second for 90 s, and nobody was evicted. The two changes were not measured apart. The busiest shard had 17% of the queries, down from 63%.
With empty files the same servers saved 2,300,000, and 2.4 to 3.2 million after the first ten seconds. So the store was the limit again.

Garage keeps a bucket's keys on one node, and took about 1,800 writes a second. Each took 0.41 s, with every processor idle. Clients took that for a lack of bandwidth, and made their batches smaller: 390 KB an upload.
That made more requests.

| A floor of 1 MiB for a batch, unless that would take over 2 s | In the simulator's slow store |
|---|---|
| On top of the window | A writer stood still for a second |
| Taken out of the window | The same: when one writer's pipeline ran dry, the other's window grew fourfold in three uploads |
| **And the window grows by only a quarter of each upload** | Holds |

**The next questions:** does that lift the rate? And what do trees of 200,000 files do, whose 10 GB of sources all workers then meet for the first time together, with real mounts beside them?

## Third run: every server's packets

Uploads grew to 710 KB, and a write took half as long. But the rate was 828,000, and 886,000 with trees of 200,000 files. These hosts withheld 1.5 of a server's cores, against 0.3, so the runs don't compare.
Every server's tunnel was nearly full, at 25,000 to 50,000 packets a second. Beside the large trees, 96 real mounts ran 157 jobs with no failure. Their 96 kept trees were right from other machines, eight more mounts' records had no violation, and `fsck --quick` found none in 88 million inodes.

Packets can be counted at home, with ten sessions at the farm's pace, 16 servers and 32 shards. Each second a session sent 30 renewals, 11 queries, 9 batches, 4 handbacks, 6 questions for the index and 4 offers. That took 50 segments, and 56 more that only acknowledged.

**The next question:** with fewer packets for that, and 24 servers, what is the limit?

## Fourth run: the servers with the index

That session now sent 95 segments a second, not 106. With 24 servers and trees of 10,000 files the farm saved 1,517,000. That was with only 2,700 sessions, since the script had started the servers too late. The store was the limit, at 1.3 GB/s.
With 200,000 files, 3,900 sessions and a cap of 550 a second for each, it saved 1,458,000, and syncs took 1.5 s at p99.

Most servers took 12,000 packets a second. The eight with the index took 27,000, since every batch asks each. One of those also had the busiest scratch directory, and took 48,000. Every worker waits for that one.
More partitions would not help, since a batch would ask them all.

| Seen | Changed |
|---|---|
| The busiest directory beside a partition | Among 24 shards or more, a directory that another client made avoids those. The balancer counts searches, and a query as 20 changes, not 4 |
| About 200 new shared packs a second, so that each roll call took more and more listings: 260 a second by the end | For a crowd, copies gather for up to 0.5 s, and roll calls are spaced by their listings |
| The generator fetched 34 GB, where the worker with a disk cache of its own fetched nothing | Its shared cache also keeps what batches have found, as that disk cache does. This changes the benchmark, and not the product |

**The next question:** does that reach 2,000,000, with 32 store nodes? And, to rehearse the full run: what do a power cut, a partition, added shards and a restart of all servers cost at that load?

## Fifth run: waiting for others' uploads, and faults

With 200,000 files and a cap of 600, 4,000 sessions saved 1,679,000 a second for 70 s, with syncs of 1.3 s at p99. The store was idle, but the servers with the index now took 40,000 packets a second.
All workers had caught up with whoever was uploading the new sources. A batch that waited for a tenth of its chunks counted in full against the store's window. So its writer stalled, and meanwhile it asked again after every answer.
Now found bytes don't count, and a batch that nobody waits for asks less often.

With 10,000 files and 102 real mounts, the rate swung between 0.7 and 2.2 million: such short jobs all build at once, and that fills Garage. Then came faults, at about 1.6 million:

| Fault | What it cost |
|---|---|
| Power cut of the first server, for 15 s | About a quarter, for 10 s, which is within that swing |
| 200 workers cut off for 12 s | **The farm fell to between 100,000 and 300,000.** A shard whose leader had just been found slow evicted 30 of them, but only after 9 s |
| Eight shards added | Nothing that shows |
| Power cut of all servers | 15 s, and **25 healthy workers were evicted** |

No answer was wrong, all 507 real jobs succeeded, and their 204 kept trees were right. The recorded calls had no violation, but two of the recorders had not finished. `fsck --quick` did not end within its 90 s.

**The next question:** do full-size trees hold 2,000,000 for minutes, as workers go on to build and remove?

## Sixth run: objects of 4 KB

From second 10 to 38 it saved 2,119,000 a second. Then it sank, to under 300,000 in the fifth minute, and the mean was 964,000. Clients sent 1.75 times the new bytes. Nobody was evicted.
Every earlier run with large trees had been too short to show that.

One change in a thousand moves a scratch file into its job's tree. Its 4 KB stay behind on the scratch directory's shard, in a resident pack of their own. By arithmetic the busiest such shard reaches 64 MiB after 38 s, and then shelves each as an object.
The store took 537,000 writes, and ended with 432,000 objects. Once it was slow, more batches waited and asked the index again. One partition's server filled with packets. Each answer that took a second then sent its client to the next server,
which sent it back, and it took that for a new leader: it repeated every question and up to 256 offers.

| Option | |
|---|---|
| Shelve many packs as one object | The real cure. Readers and the collector would need a second name for a pack. Not built |
| **Allow memory and time by the number of packs** | Chosen. The farm's busiest shard needs about 1 GB |

A client that is sent back to the same leader now repeats nothing, and a long wait asks ever less often.

**The next question:** the same again.

## Seventh run: a wrong guess

It sank at the same moment, after 2,184,000 a second from second 8 to 42, and the mean of four minutes was 1,117,000. So shelving was not what set that off. The store took 345,000 writes.

In those ten seconds, servers with the index go from 30,000 packets a second to 50,000. Workers start up to 2 s apart, and those in front are slowed by uploading. So after about 40 s all may have caught up, and then each batch waits, and asks eight partitions again and again.
The trial: a batch that nobody waits for asks only one of them, until that has its chunks.

**The next question:** was that it?

## Eighth run: still open

No. With 3,800 sessions and 20 store nodes, that trial (commit 89c4d5d4, taken out again) saved 1,055,000 a second, and sank from second 70 on. The store stayed idle this time, at 73,000 writes, so it is not the cause.
The start was slower too, but the busiest scratch directory had stayed on shard 0. The report counted one wrong answer: the servers had applied 1,163 changes fewer than syncs had confirmed.
Just so many were committed in the last second, after the first process had read the servers' counters.

What is known:

- In all three runs that sank, **partition 1** stayed busy while the other seven became idle. Its thread took up to 0.74 cores, half of it in `Sightings`. Why it is always that one is not known. Chunks of 4 KiB go to partition 0, and of 1 MiB to 2.
- A partition forgets claims and offers after 65,000 to 130,000 new chunks. At the full rate that is 6 to 13 s of builds' outputs, and waits grew past that.
- For a crowd, a partition copies from at most 128 offers every 0.5 s. That limit came with the fifth run's gathering, which no run has measured apart.
- Every run had the same seed, and so the same sizes. The same partition would then reach that limit first. Lifting it while a full copy waits is the first thing to try.
- By reading, offers that go to the next server after a timeout are lost, and no longer repeated when that sends the client back. Under overload that costs uploads.
- The index has no counters for its answers, its lapsed claims or its queue of copies. Those should come first.

Clusters differed by up to a factor of two, and each run had several changes. So no gain above belongs to one change alone.

**The next question:** is it the limit on copies? By arithmetic a partition has 500 packs, and so its longest gathering, after about 42 s, which is when the rate sank. A full copy now begins at once.
A trial build prints each partition's answers, queue and times. It takes thousands of workers on the same new sources, at their full rate, which one machine can't make.

## Ninth run: traced

No: it sank as before, to a mean of 1,238,000. But the counters showed why. These are for partition 1, each second:

| Second | Questions | Told to wait | Offers that wait | A copy takes |
|---|---|---|---|---|
| 20 | 5,300 | 14% | 13 | 0.2 s |
| 30 | 11,200 | 45% | 1 | 0.3 s |
| 40 | 18,000 | 62% | 11 | 0.3 s |
| 50 | 33,500 | 74% | 50 | 0.6 s |
| 60 | 57,700 | 94% | 403 | 2.0 s |

1. A worker at the front could have only 8 MB waiting for others' uploads, which take over a second. So the front moved at 450 files a second, and the rest, at 535, ran into it.
2. Sealing a transaction hurried every batch before it, and each worker moves a scratch file across shards every two seconds. So nearly all batches asked again ten times a second. That is why slowing down those "that nobody waits for" had done nothing.
3. The questions filled the server's network, which slowed its copies, which made more batches wait. Partition 1 probably went first because questions that partition 0 is slow to answer go to the next server.

Now bytes that others upload don't count against a writer, as found ones don't. Only a call that waits hurries a batch, and any other asks about once a second.

**The next question:** does the rate hold now?

## Tenth run: Garage's one node for keys

With 32 servers and 64 shards, the farm held 2,250,000 a second from second 20 to 70, and only 3 to 8% of questions were told to wait. Then the first 250 workers were building, and the store slowed down: a listing took 0.3 s, and a write 0.5 s on average.
The rate sank with it, to 700,000 after five minutes, and the mean was 1,401,000. Clients sent 1.07 times the new bytes. Near the end one healthy worker was evicted. These hosts withheld up to 3.6 of a server's six cores.

One store node sent 83 MB/s before much had been stored. That fits 170 listings a second of 1,000 keys each, though most were for a few packs. A roll call now asks only for the keys from its first pack to its last.

Builds will write 1.3 to 2.6 GB/s, which that one node has never managed. So each Garage node becomes a store of its own, with a proxy that routes by prefix, as a large service divides a bucket.

**The next question:** what does the farm do on that store for a whole job, with real mounts, and through the faults?

## Eleventh run: too many shards for these machines

With 40 servers, 80 shards and 160 sessions on each of 25 machines, the farm collapsed within 30 s, to 50,000 a second, and had not recovered two minutes later. **Healthy workers were evicted, from 285 sessions.**

Whatever its rate, each client machine sent 28,000 packets a second. In the last three runs that was in proportion to its sessions times the shards, so it is upkeep. Three of those machines could not carry it, and sent 15,000 to 35,000 segments a second again.
Their workers answered recalls late, leaders changed, and from then on every server took 35,000 to 50,000 packets a second. What those were is not traced.

**The next question:** the same, with one shard for each of 36 servers, and 100 sessions on a machine again.

## Twelfth run: the generator's cache

With 36 shards the farm held 2,170,000 a second from second 40 to 280, beside 120 real mounts, and nobody was evicted. These rates are from `status`, every 20 s. Then it sank, to 925,000 in the tenth minute.

The generator's workers have no disks, so they share a cache in memory. Its 14.7 GB had filled, and outputs pushed sources out. Builds then fetched a megabyte for each header, all from the one store node with the shared packs.
They stalled, so nothing was removed, and at 633 million inodes a server's disk was full. The run was ended there. Servers had two to four replicas each, so the fullest had twice the emptiest's load.

A real worker's own disk cache has its 3 GB of sources. The generator's sources are views of one buffer, and take no memory, so they no longer count against its cache. **This changes the benchmark, and not the product.**
One worker still has a real disk cache, and the report says what it fetched.

**The next question:** the same again.

The old build was started by mistake. It committed 2,080,000 a second from second 40 to 220, and evicted one session, for a reason that was not fetched. At the next try the generators were not ready by their starting time, and ended.
That left five minutes, so **the generator's mended cache has not been run past the point where the old one failed.**

## Last run: faults

docs/PERFORMANCE.md has the rates. The faults were only 25 to 35 s apart, so the later ones met a farm that had not recovered. Servers' disks kept their unsynced writes.

- Nobody was evicted until all servers had restarted, not even those who were cut off.
- One of the two machines that were cut off went on sending 8,000 to 12,000 segments a second again, and some of its calls never ended. That looks like the eleventh run's collapse, and is not traced.
- While shards were added, the server that led shards 0 and 2 took 40,000 packets a second, and did not answer `status`.
- After the restart, shards got leaders over 26 s, and some were without one at the end. Then 195 sessions of about 80 workers were evicted. The store node with the shared packs sent 750 MB/s, probably to workers that were reading their unsaved writes back.
- No generator had reported by the end, so their checks and their syncs' times are unknown.
- Two of six recorders refused to work, since their mounts had inherited a loss from the run before. With no allowance for clocks, the judge found two violations, in calls of different machines that were 2 and 11 ms apart.
  With 15 ms it found none. These machines' clocks agree only within tens of milliseconds, and were not measured.

The next step would be one lease for each mount and server, and a bound on what a waiting client sends. In both collapses packets rose as changes fell.
