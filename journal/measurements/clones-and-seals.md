# Clones and sealed trees, in counts

These were taken on a busy machine with a test build, so they are counts and not times. `scripts/bench-trees` and `scripts/bench-seals` give the times.

## A clone of another mount's 200,000 files

| | 64 misses at a time | One at a time |
|---|---|---|
| Queries | 3,631 | 87 |
| Recalls | 786 | 46 |
| Bytes that the leader sent | 114 MB | 17 MB |
| The mount's processor time | 5.2 s | 2.5 s |

Neither moves any contents. Each of the 64 steps missed a different inode, and asked for the same neighbours as the others. So a walk now begins no step while a lookup or a listing waits.
What is left is spread thin: a lookup and a `CloneFile` for each file, on one thread, and the shard's grants, which don't overlap with that.

## The kernel's requests for one `g++ -E` of `<bits/stdc++.h>`, warm

It opens 505 files. `perf record -e fuse:fuse_request_send` counts them.

| The toolchain is | Unsealed | Sealed |
|---|---|---|
| At the top of the mount, by the mount's path | 30,855 | 11,905 |
| Bind-mounted | 19,959 | 1,009 |

A job's mount makes the same. Of the 1,009, half are releases, for which nobody waits. The other 10,896 by the mount's path are a getattr of the root and a lookup of the top for each of 5,448 paths, most of which come from `realpath`.
Those keep a path fresh, and [stay](../decisions/jobs/sealed-trees.md).
