# The verdict on the last entry

The doubt that is chosen here [has since been removed](../../bugs/operating/new-build-doubts-every-replica.md).

**Problem,** found by reading. Each entry carries a digest of the leader's verdicts on *earlier* entries ([log-of-decisions.md](../shards/log-of-decisions.md)), and a batch is confirmed as soon as its own
entry is applied. Say that the leader confirms one and dies, and its successor is a build that refuses it. That one's digest is then the standard. If every server was upgraded, the batch is gone and nobody
objects; if not, the replica that is right is the one that stops. The simulator shows it with the planted bug `RefuseRemovals`: a file whose removal was synced is back.

The log is the same whether the old leader accepted the batch or not. So either something must be written that depends on the verdict, or the successor must not guess. Weighed on paper:

| Option | Why not |
|---|---|
| Confirm only when a later entry has committed | A second round and a second sync for every `fsync` |
| The leader applies before it proposes, and logs the verdict with the batch | Its state would run ahead of the log, and have to be rolled back at every lost election |
| The client says what was confirmed when it reconnects | A job that has synced and gone says nothing |
| No replica leads while it holds an unchecked refusal | Right for any cause, but one bad batch and one crash would then stop a healthy shard. A client could do that on purpose |
| **The same, but only if the entry's leader was another build** | Chosen |

Two things make the last one cheap. Only a refusal can drop a batch, and correct clients are hardly ever refused. And a replica of the leader's own build needs no check. So each leader's first entry names its
*build*, a hash of the sources of `shard`, `namespace` and `proto` and of `Cargo.lock`. A hash of the executable would cost every start a read of 127 MB.

A replica in doubt does not stop, since it may well be right. It saves no checkpoint, so the log keeps the batch. It votes, and if it wins it steps down and stays out for 30 s. It has to stand once,
because it may hold entries that the others need. The first entry of any leader that is not in doubt settles the matter either way. If there is none, the shard waits and `status` asks for the old build or an override.

**What it does not cover.** A replica that differs from the others of its build, by a fault of memory say. For that, [the first option was taken after all](../../bugs/replication/lone-refusal-becomes-the-standard.md). And a batch that two builds both accept, with different effects: no digest covers that, though `fsck` compares replicas.
