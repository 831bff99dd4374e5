# The first version: commit 9bdb540

All later work is timed against this commit. It is the first on which `deputy up`, a real mount and `deputy bench` all ran. It already had
many shards and rights on names, because those shape every record, and none of it had been tuned.

Measured on an otherwise idle 32-core virtual machine (AMD EPYC, Linux 6.18), with three replicas, fsync and TLS. Every run is shown.

## The farm

    deputy up DIR --shards 8 --rtt-us 500
    deputy bench farm --cluster DIR/cluster.toml --sessions 4000 --seconds 15 --json

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| saved changes a second | 1,213,227 | 1,627,078 | 1,674,579 |
| server CPU a change, three replicas together (µs) | 12.6 | 9.4 | 9.2 |
| load generator's CPU a change (µs) | 9.0 | 6.5 | 6.6 |
| bytes a change between clients and servers | 83 | 81 | 80 |
| `syncfs` p50, p99 (ms) | 65, 195 | 74, 182 | 67, 180 |
| busiest shard over the mean | 1.08 | 1.10 | 1.06 |

No wrong answer, error or eviction, and the count of changes equalled the servers' own in each run.

## The job through a mount

`tar x`, `syncfs`, `rm -rf`, `syncfs` of 10,358 files of Linux 6.1 (`scripts/bench-round-trip`), in seconds.

| | run 1 | run 2 | run 3 |
|---|---|---|---|
| a FUSE server that does nothing, pinned to its caller's core (the floor) | 1.91 | 1.82 | 1.76 |
| Deputy, 0.5 ms round trip | 10.71 | 11.45 | 9.62 |
| Deputy, 20 ms round trip | 10.43 | 10.76 | 9.72 |
| Deputy with `--sync`, 0.5 ms | over 120 | over 120 | not run |
| CephFS 16 through `ceph-fuse`, one replica, 0.5 ms | 68.2 | 66.0 | 71.9 |
| MooseFS 3, one copy, no fsync, 0.5 ms | 79.0 | 79.4 | 80.5 |

The two peers and `--sync` ran at the same time as each other; all three wait on round trips and leave the machine nearly idle. `--sync` was
stopped at 120 s. `ceph-fuse` has no asynchronous directory operations, so this is not CephFS at its best.

Distance had already stopped mattering. What was left was the serving thread waking on another core: 5.9 times the floor.
