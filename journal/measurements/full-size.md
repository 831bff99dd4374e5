# The farm at full size

4,000 client processes on 200 one-core virtual machines, with 200,000-file trees, against 32 four-core servers (16 GiB, 8 GiB of disk),
32 shards, three replicas, fsync and TLS. There were two runs, of about 20 minutes each.

- **With the default settings it saved 1,510,000 changes a second, short of 2,000,000.** One server ran out of packets.
- **Tuned as below, it held 2,230,000 for 15 minutes,** no second under 2,020,000, and 2,060,000 from the power cut to the end.

The benchmark's files are empty. Six of the machines also had two real mounts each, with contents in Garage: one under `deputy check record`,
the other repeating `tar x`, `sync -f`, `make`, `git commit`, `diff -r` and `rm -rf` on 2,269 files and directories.

Packets went through tunnels that use the machines' own cores. An idle round trip took 1 to 2 ms, and a machine could send about
23,000 packets a second, far fewer than a real one. Processors differ by up to a factor of two between machines.

## The steps

| | An eighth | Full size, defaults | Full size, tuned |
|---|---|---|---|
| Commit | d198eb6 | 1d19432 | 7dfabc2 |
| Processes, their machines, servers | 500, 25, 4 | 4,000, 200, 32 | 4,000, 200, 32 |
| Offered, a second | 275,000 | 2,200,000 | 2,300,000 |
| Confirmed by a sync, a second, with ramp and faults | 273,812 | 1,509,423 | **2,173,742** |
| The same, in all | 315 million | 1,737 million | 2,567 million |
| Sync p50 / p99 / p99.9 / longest, ms | 7 / 80 / 106 / 106 | 299 / 623 / 1,196 / 11,665 | 61 / 467 / 582 / 2,589 |
| Wrong answers in the benchmark | 0 | 0 | 0 |
| Live files | 65 million | 506 million | 510 million |
| `fsck`, at the end | clean, 38 s | clean, 75 s | clean, 46 s |
| Real tools: jobs right; kept trees right from another machine | 194 of 194; 65 of 65 | 422 of 422; 55 of 55 | 420 of 420; 55 of 55 |
| `check judge`: calls, violations | 374,162, 0 | 912,688, **2** (below) | 951,422, 0 |

The small run also had 3,500 nearly idle sessions, so that each server had the full number of connections. It had a power cut but no partition.
In all three, the shards' counters equalled what clients had been told was saved, plus our own setting up, to the last change (2,584,643,004 in the last).
None was repeated on the fixes that followed 7dfabc2.

## The tuned run

[full-size.csv](../../docs/data/full-size.csv) has every second of it, counting changes as shards report them saved. The rate passed 2,000,000 at second 16.
The 15 minutes are seconds 60 to 959; in them syncs took 36 ms at the median and 229 ms at p99, and there was no error, eviction or election.

**The servers** used 28 of their 128 cores, which is 12.7 µs a change for all three replicas; the busiest used 1.0. With the tunnels and the kernel's other work, the machines
were 62% busy. They held 221 GiB in all, 156 bytes a file on each replica, and wrote 701 checkpoints of up to 1.3 GB. A change took 67 bytes
to and from clients, and 124 between servers. The busiest shard carried 1.30 times the mean. The clients' machines were 44% busy, and a process took 160 MiB at most.

| Second | What happened | What followed |
|---|---|---|
| 972 | The leader of the busiest shard was cut off, and then lost its power | A new leader in about 1 s. The worst second saved 697,000, and the five from 975 on averaged 2,060,000. The longest sync took 1.9 s. |
| 995 | 12 machines (240 workers, 4 mounts) were cut off from servers and store | The rest went on: 2,040,000. |
| 1003 | The server was started again | It was current after 24 s, and led after 27. |
| 1016 | Six of the machines came back (to one server only at 1026) | Their workers lost nothing. The checker's mount had been evicted, for rights that others needed. |
| 1054 | The other six came back, past the reconnect window | Their 120 workers had been evicted. 118 got an error for it, and all went on. |

The other 3,760 workers saw no error and no eviction. But **the rate did not come all the way back:** the last two minutes averaged 2,080,000, and single seconds
swung by a quarter either way. The failover seems to have put every client's renewals on one beat. Some workers also fell to 9 changes a second for up to a minute, we think while
removing the files that they had moved in from scratch directories, each of which takes a transaction. Neither was traced.

Clocks were up to 173 ms apart, so the judge was given 175, and is that much blunter. Its
limits were those for a recall timeout of 5 s, and no reader came near them (2.7 s).

    deputy init conf --server meta0:7400,...,meta31:7400 --metrics-port 7401 --shards 32 --recall-timeout 10s --store s3://deputy ...
    deputy server --cluster conf/cluster.toml --id K --data /data/deputy --form
    cargo run --release -p deputy-admin --example place -- conf/cluster.toml SHARD LEADER FOLLOWER FOLLOWER

    # Twenty of these on each machine, N from 0 to 3999, with T two minutes ahead:
    deputy bench farm --start-at T --seconds 1180 --sessions 1 --first-session N --rate 575 --files 200000 --json > N.json
    deputy check record /mnt/deputy --out records --worker K --workers 6 --start T --seconds 1180 --rate 50

    deputy bench merge --json *.json
    deputy check judge records/ --uncertainty-ms 175 --faults faults.jsonl
    deputy fsck

## What held the first run back

The busiest scratch directory gets 21% of the scratch changes, and each random name there is a question: 5,300 a second at 2,000,000. On top of that, each worker
renews its lease with each shard every 0.9 s, which is 4,400 exchanges a second for every server, however many there are. That directory's server reached its machine's limit at about
9,300 exchanges, with a third of its processors idle. Every worker uses that directory, so all slowed down together.

Past the limit it gets worse. Raft's packets queue with the clients', so a commit took 200 ms. TCP then acknowledged each request before its reply was ready, and the server sent two packets for one.

**The tuning** changed no code, and not the job. We made all three changes at once, so we don't know which were needed.
1. `--recall-timeout 10s` halves the renewals. The price is that a reader may wait 10 s for a dead holder.
2. The busiest shard got a server to itself, on one of the faster machines, and the other replicas were spread evenly. A new cluster of 32 gives its servers between two and four.
3. We made the scratch directories beforehand, under `bench-T`, to see where each would live (a new file's inode number shifted right by 48 bits). Three that fell on the
   busiest one's shard were removed and made again, which moves them.

The hand work shows what is missing: nothing moves load away from a hot shard. Renewals that ride with questions should do as much as the longer timeout; that is not built.

**Wrong guesses.** We experimented during the first run ([its seconds](../../docs/data/full-size-defaults.csv)), which saved 1,500,000 from second 60 to 300, before we touched it.
- We had feared for memory, disks and `fsck`, and rehearsed those. An eighth of the workers ask an eighth of the questions, so the rehearsal could not show this.
- Taking the server's three other replicas away (second 310) gave only 1,560,000.
- Pausing a third of the workers for some seconds (425) did not end the queue.
- A longer timeout on that one shard (791) saved no packets, probably because its batches no longer fell on the beat of the others' renewals.

Its faults were the same, from second 690. **Its two violations** are lookups on one mount that waited 39 s after its partition should have ended. We put them down to the test's network.
One server saw no connection from any of those six machines until the partition was next changed, though it accepted a few others; their workers were evicted there.
In the second run we probed, and that same machine did stay cut off for 10 s too long. With that in the log of faults, the judge finds nothing. But the first run had no probe.

## What else broke

- **Spares asked everybody.** Each server has a replica of each shard, and those with no data probed all servers twice a second. Idle, 32 servers with 32 shards took 11.9 cores of one busy machine.
  They now probe the members and one other, and take 3.6. Test: `spares_keep_track_of_a_shard_without_all_asking_all`.
- **A checkpoint never arrived** over the crowded link (from second 503 of the first run, when we tried to move that shard): whenever heartbeats were missed, the fetch began again from nothing. Mended in 23e98ca, and not tried at this size since.
  Chunks are still asked for again after a second, even if they are merely queued.
- **Disks came within 50 MiB of full** on a server with four replicas. A replica of 16 million files needs up to 2 GiB, for its checkpoint, the next one, and the log.

## 40,000 workers, on paper

That is 20,000,000 changes a second and 5 billion live files, or 8.5 billion if every tree is whole at once. At the costs above it needs 250 cores, 2.4 to 4 TB of memory and about as much disk,
and 4 GB/s of network: say 32 servers with 16 cores and 192 GiB, and 256 shards. In the order in which we expect things to break:

1. **Contents,** if the files have any: 156 GB/s into the store. Even a tenth of that has not been tried. It needs jobs to share extents, which is not built.
2. **The hottest directory** stays on one thread of one server, and gets 210,000 changes and 53,000 questions a second. More servers don't help. It needs splitting over shards by name, or jobs that put a prefix on their names.
3. **Renewals** grow as workers times shards: 44,000 packets a second each way for every server, 11 million renewals in all, and 40,000 sessions in every shard. It needs one lease for each server, or idle sessions that end.
4. **Limits.** One certificate may open 16,384 sessions on a shard, so workers need their own. A server takes 65,536 connections, if it may open that many files.
5. **Recovery.** A server would hold ten times as much, and 40,000 clients would greet the heirs of its shards at once. With the 32 shards of this run, a checkpoint would be 11 GB; shards can't be added later.
