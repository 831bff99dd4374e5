# Whole trees in one step

## The problem

`tar` through FUSE takes four to five times as long as on ext4 even when the kernel caches everything, since each file costs several requests and each request two wake-ups. The client core needs microseconds for the same work.

## What runs where

The daemon loops over ordinary calls, so recalls, credit, losses and the order of changes need nothing new. It is root and serves all users, so it parses as little as it can: the command decompresses and reads the archive, and sends plain members in frames of a megabyte.

The core checks most permissions already. These were the kernel's alone, and are checked by hand: reading a directory, making a device, `trusted` and `security` attributes, read-only mounts, and what a mount point covers.
Mount points are turned into inodes when the command begins, so a rename can't slip one past.

The `tar` crate only decodes headers. Its loop fills holes with zeros, and lacks the three sparse forms of the format `posix`.

## A clone still reads its bytes

A batch may point into a shared pack, so a clone could copy extents and move nothing. That is not built, and neither is it for `copy_file_range`.
A batch that points into a retired pack bounces, and one that goes on in a new era must upload everything again. Both rely on the client's having the bytes.

| Option | Verdict |
|---|---|
| Read and write; the index spares the upload | Taken. It costs a download and a hash |
| Point, and fetch the bytes at a bounce | The original may be removed and collected by then, as after `cp` and `rm`. That would be a loss with no fault |
| First log a hold on the pack in the target's shard, which the census counts | Safe, and the way to go. It needs new replicated state, and a rule for eras |

## Figures

One run of `scripts/bench-trees 20000 1000`, with a lightly optimised build on 32 cores at a load of 70, syncs included: unpack 0.56 s, clone of another mount's tree 1.0 s, remove 0.13 s, and 0.52 s for another mount's tree.
