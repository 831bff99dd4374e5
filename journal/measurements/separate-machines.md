# On separate machines

Everything else in this journal ran on one machine. These runs used virtual machines with 4 GiB a core (AMD EPYC,
Linux 7.3), whose power and network could be cut from outside. A power cut kills a machine's programs without closing their
connections, and drops what they had written but not synced. Packets go through tunnels that use the machines' own cores,
and a round trip took 0.9 to 2.7 ms, not the farm's 0.5. Processors differ by up to a factor of two between machines.

Each cluster was set up as [OPERATIONS.md](../../docs/OPERATIONS.md) says, with three replicas and TLS. The store was one
Garage node, built without optimisation, on a machine of its own, with `data_fsync` and `metadata_fsync`.

    deputy init conf --server meta0:7400,...,meta4:7400 --metrics-port 7401 --shards 8 \
        --store s3://deputy --s3-endpoint http://store:3900 --s3-region garage
    deputy server --cluster conf/cluster.toml --id K --data /data/deputy --form     # --form the first time only
    deputy mount --cluster conf/cluster.toml --credentials OWN.pem /mnt/deputy

## The job through two power cuts and a lost server

Commit c3037b6. Five two-core servers, 8 shards, a four-core store, and ten mounts on one-core machines. Each mount
repeated `mkdir`, `tar x` of 10,358 files of Linux (125 MB), `sync -f`, and for two trees in three `rm -rf`, `sync -f`.
Beside that, it wrote and fsynced one small file after another. Every success was logged off the mount. A tree took about
8 s, bound by the store's processors.

| Second | What happened | What programs saw |
|---|---|---|
| 33 | Power cut on all five servers and the store; started again 8 s later | A wait of about 16 s. No error, no eviction. |
| 58 | Server 2 destroyed with its disk | No error. No `fsync` took over 3 s. |
| 170 | Its replacement started, with `deputy replace-server 2 --address ...` waiting for it | Five shards moved in 22 s, under load. |
| 193 | The store's 8 GiB were full. We had not planned that. | Writes and syncs waited. |
| 214 | Power cut on every machine, the mounts too, each in the middle of a tree | |

After the restart, each machine checked another's log through a new mount. All **93 saved trees** (963,294 files) were right
in every byte, mode and time (`diff -r` and `tar d`), all 157 trees whose removal was saved were gone, and all 2,759 fsynced
files were right. `deputy fsck` read 1,074,912 inodes, 4,157 packs and 24 replicas, and found nothing.

What went wrong, none of it in Deputy:

- Garage would not start on its full disk. We moved its database, as the cut had left it, to another. The mounts' reads
  waited those 90 s and then went on; `fsck` said that it could not finish, and why.
- The replacement could have started at second 70. We copied `cluster.toml` before `replace-server` had rewritten it, and the
  new server refused to start, naming the file.

This run was luckier than it looked: its store could have lost packs in those cuts, as the next one did.

## A store that keeps what it confirms

With both of its fsync settings on, **Garage 2.5.0 loses objects that it has confirmed.** `metadata_fsync` gives SQLite
`synchronous = NORMAL`, which doesn't sync its log at a commit, and LMDB `NO_META_SYNC`, which may lose the last one.
`chattr +S` on the metadata directory makes the kernel sync every write instead. To compare, one client put 5 to 29 objects of up to
100 KB, and at the last confirmation shut down the store's ext4 without flushing. That was done 40 times for each set-up:

| Database | Objects confirmed | Lost | Cuts that lost some | Puts a second, roughly |
|---|---|---|---|---|
| SQLite | 681 | 353 | 40 | 60 |
| LMDB | 752 | 4 | 4 | 45 |
| SQLite, `+S` | 659 | 0 | 0 | 15 |
| LMDB, `+S` | 656 | 0 | 0 | 22 |

[The guide](../../docs/STORE.md#durable-settings) now asks for `+S`. The tests, and all but the first run below, use it with LMDB; the job above had SQLite without it.

## The promises under power cuts and partitions

Five two-core servers with `--checkpoint-bytes 1000000`, 8 shards, a four-core store, and ten mounts on one-core machines. On each
mount, and then on one machine:

    deputy check record /mnt/deputy --out records --worker K --workers 10 --start T --seconds 660 --seed 1
    deputy check judge records/ --uncertainty-ms U --faults faults.jsonl
    deputy fsck

`U` is the most by which the recorders' clocks differed, by a UDP echo every 5 s. There were 31 faults, drawn from a seed, 2 to 24 s apart:

| Faults | |
|---|---|
| 11 power cuts of 2 to 8 s | 5 on all servers and the store, 2 on all servers, 1 on the store, 3 on one server |
| 17 partitions of 7 to 9 s | 5 of a server, one way; 8 of a mount, 6 of them one way; 4 that split two servers and two mounts from the rest |
| 3 mounts killed | |

**Commit 5d3b525 failed.** That was a shorter run, with 27 other faults, 1,027,705 calls, and SQLite without `+S`.

1. `fsck` found 12 extents whose packs the store had lost, and the judge 9 reads with an unexcused `EIO`.
2. A stale size, against promise 3, with no fault in force. One mount's `open` of an empty file overlapped another's first
   `write` to it. Its `read` began 37 ms after that write had returned, and gave end of file.

**Commit d198eb6 failed,** on 14 waits and 10 `EBUSY`. None of its 921,734 answers was wrong, and `fsck` found nothing.

1. A request that was with the store when its power failed waited 15 s, for the first TCP keepalive, though the store was back
   after 2.5 s. No test on one machine could have shown that: a process that is killed closes its connections.
2. The checker's own fault: it read a growing log until no more came, and timed all those calls as one.

**Commit 7a7ea3d passed:** 816,609 calls, no violation, and nothing from `fsck`.

**Commit 7dfabc2 is inconclusive.** None of its 698,134 answers was wrong, and `fsck` found nothing. But calls hung for 195 s, and
the judge reported 17 waits. By the servers' logs one split never ended for server 0: through three restarts of every server it reached
its own side and nobody on the other, either way, and its shards served 0.2 s after it got through. We blame the test's network, without
proof from the network itself. With that cut in the log of faults there is no violation.

**Commit 1367715 passed,** under the same faults, with `U` = 24 ms. Of 1,015,129 calls, 286,230 were changes; 178 of those were shown lost
with their sessions, all loudly. No reader waited over 5.2 s for other mounts. `fsck` read 9,843 inodes, 3,644 packs and 24 replicas, and found nothing.

The store was the bottleneck in these runs: a put often took 0.3 s or more, and a mount made about 150 calls a second of the 900 that it may.
