# What public mounts and overlays leave open

These were first written down as limits. Each breaks a promise, so they are known issues.

## A move across the edge

Within a job, [a removal first saves the other side](move-across-a-claims-edge.md). A sidecar, or a step without root, has the machine's mount on one side and the job's daemon on the other, and nothing orders those.
The test moves a saved file in while the store is away, syncs the removal and kills the daemon. No copy is left.

Saving the other side before every removal would make `rm -rf` wait for strangers. A narrower rule could go by the job's name, which a step's processes have: the machine's mount would ask just that job's daemon to save. It would not cover sidecars.

## A paused daemon

A claim's timeouts in the kernel are endless, and only the daemon invalidates them. The job's own processes are doomed once its claim is forced, but the rest of the worker comes through the public mount, and goes on getting old answers.
The machine's mount empties that cache when it sees the keeper end. It has no sign of a pause. It could watch the daemon's figures, which come each second, but it would have to act before the servers end the claim, and a remount waits for a daemon that lives.

After a kill, the one remount passes over each name that is in use at that moment.

## Whiteouts

The whiteout is a create that follows the rename in the same attempt. On one shard both go into one batch. A rename across shards is saved by itself, so a loss can come between the two. No test stages that.
