# What public mounts and overlays leave open

These were first written down as limits. Each breaks a promise. The paused daemon was [mended later](../../decisions/jobs/terms-of-claims-and-seals.md), but for open files.

## A move across the edge

Within a job, [a removal first saves the other side](move-across-a-claims-edge.md). A sidecar, or a step without root, has the machine's mount on one side and the job's daemon on the other, and nothing ordered those.
A test moved a saved file in while the store was away, synced the removal and killed the daemon. No copy was left.

| Option | Verdict |
|---|---|
| Save every job before each removal of a saved file | `rm -rf` would wait for strangers, and one job's loss would refuse everybody's removals |
| Only if the file has been read on this mount | Empty directories and special files are moved unread |
| Save each change through a public mount at once | Steps without root would lose all their speed |
| Go by the job's name alone | It leaves out sidecars |
| A table of counters in shared memory, by a hash of the caller | No clean-up. But each mount must be given the others' tables, again after each restart, and a collision would refuse a stranger |
| **Each mount links its socket into a directory for the caller's job, or else its session** | Taken. One listing finds the mounts to ask, and a link that nobody listens on is the evidence of a loss |

A session covers `cp` and `rm` from one shell. A job's steps do not go by their session, since all jobs of one runner may share that.
The refusal must last, because `mv` goes on to the next file after an error. It ends when the loss has been reported, as a mount's own refusals do.

It costs one listing in `/run` for each removal, and one link for each caller that begins to write. A link goes within 250 ms of its mount's being idle.
`deputy remove --force` asks no other side, since it is how a dead or paused job's tree is removed. Stores through a mapping count from the `open`, so those made after one removal has had the mount save are not saved for the next.

## A paused daemon

A claim's timeouts in the kernel are endless, and only the daemon invalidates them. The job's own processes are doomed once its claim is forced, but the rest of the worker comes through the public mount, and goes on getting old answers.
The machine's mount empties that cache when it sees the keeper end. It has no sign of a pause. It could watch the daemon's figures, which come each second, but it would have to act before the servers end the claim, and a remount waits for a daemon that lives.

| Option | Why it was not built |
|---|---|
| Timeouts that end with the lease | It is the only sure cure. But each inode that a build uses would be asked for again every two seconds, and cached reads would wait out each outage of the servers. Those are what a claim is for |
| A timeout for the top directory alone | It stops only paths that lead through the top. A sidecar works inside, and an absolute path would wait out each outage |
| The machine's mount holds a right on the top, and aborts the job's connection before it gives that up | An abort leaves the top's attributes and whatever is open, as a kill does. A frozen cgroup may have both processes |
| The machine's mount aborts a daemon that is silent | A pause or a starved daemon would then lose a healthy job's work |

After a kill, the one remount passes over each name that is in use at that moment.

## Whiteouts

The whiteout is a create that follows the rename in the same attempt. On one shard both went into one batch. A rename across shards sealed its transaction at once, so a loss could come between the two.
The create is now recorded before anything is sealed, so it is part of that transaction. The transcript `rename-across-shards.txt` shows both in one batch.

## A job whose directory is gone

`deputy job finish` found a job by its directory's inode number. After `deputy remove --force` it said only `ENOENT`, with `"lost": false`, and the job's record stayed for good. It now falls back to the path that the record has, and reports the loss.
