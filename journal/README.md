# Journal

One file for each key decision: the problem, what was tried, the numbers, and the wrong guesses.

**Baselines and evidence**
- [The first version](first-version.md): the commit that later work is timed against, beside CephFS, MooseFS and bare FUSE
- [Bugs that the checks found](bugs.md)
- [The black-box checker](check.md), [the simulator](simulator.md), [fuzzing](fuzzing.md), [end-to-end tests](end-to-end.md), [separate machines](separate-machines.md)
- [Judging waits and evictions](judging-waits.md)
- [Protocol transcripts](transcripts.md), and the round trips that they show to be wasted
- [What stopped an engineer new to the code](first-reading.md)
- [What the benchmarks count](load-generator.md)
- [The farm at full size](full-size.md): 4,000 processes on 200 machines, and 40,000 on paper

**The protocol**
- [One way to change the tree](one-way-to-change-the-tree.md): the server never executes a request
- [Queries go through the log](questions-through-the-log.md), and what replaced that: [a log of decisions](log-of-decisions.md)
- [The verdict on the last entry](last-verdict.md)
- [A reader has the writer flush](read-recall.md)
- [A name that nobody can predict](early-grants.md) costs one round trip, and no disk
- [What is fought over](fights.md): one round of recalls for a system call, and no timers
- [Rights move in bulk](bulk-rights.md), and [many readers of one tree](many-readers.md)
- [The times of a shared directory](directory-times.md)
- [After a loss, a mount is read-only](loss.md); crashes, mounts of a subdirectory, and the hour's reconnect window
- [Waiting and evicting on time, without `EBUSY`](nobody-fails-for-another.md)
- [A fixed patience, instead of one time limit for all failures](patience.md)
- [A slow upload is not the holder's failure](slow-uploads.md)
- [A silent reader keeps its session](silent-readers.md)
- [Spreading directories over shards](spreading-over-shards.md)
- [Changes across shards, answered at once](changes-across-shards.md)
- [Order across shards](order-across-shards.md), and two faults in locks
- [Locks that one mount uses are its own](locks.md), and waiters are woken in order
- [Taking back half a batch](whole-batches.md)
- [A client's parts, and waking a call by what it waits for](client-parts.md)
- [The farm's speed](farm-speed.md)

**Replication**
- [A starting replica asks first](start-up-rule.md)
- [A dead server loses its vote](dead-voters.md)
- [A leader that no client reaches](unreachable-leader.md)
- [Slow disks](slow-disks.md)
- [The log and the checkpoints](log-and-checkpoints.md)
- [Elections](elections.md)
- [A replica's parts, and its host](replica-parts.md)
- [How running nodes learn of a new server](learning-of-new-servers.md)

**The network**
- [What a message costs](connections.md)
- [Times and hashes on the wire](times-and-hashes.md)
- [Bounding what clients can cost a server](bounding-clients.md)
- [One agent under the mount and the load generator](driver.md)

**Contents**
- [The format of packs](pack-format.md)
- [Collecting packs](collection.md)
- [Contents for the farm's load generator](farm-contents.md)
- [Storing equal bytes once](stored-once.md): the index, shared packs and their collection
- [A store that is too slow](pacing.md): how writers are slowed, and syncs are not
- [Small writes](small-writes.md): kept by the shard, so that they make no object and wait for no store
- [Looking for bytes before uploading them](searching.md): the client's side, and where and when a batch ends

**The kernel**
- [Getting syncfs to the mount](syncfs.md)
- [Extended attributes and ACLs](xattrs.md)
- [Letting the kernel cache](kernel-caches.md)
- [The serving code as a core](serving-core.md)
- [A model of the kernel's caches](kernel-model.md), and which defences it proves
- [When the kernel discards a file's attributes](discarded-attributes.md)
- [Old times while a reply is filed](filing-is-not-atomic.md)
- [Shared mappings and running programs](open-modes.md)
- [Directories that another mount has moved](moved-directories.md)
- [Where the serving thread runs](core-placement.md)
- [Serving many programs, and asking less](serving-in-parallel.md)

**Operating**
- [fsck on a cluster that keeps moving](fsck.md)
- [Running out of memory or disk](running-out-of-room.md)
- [`deputy up`](local-cluster.md)
