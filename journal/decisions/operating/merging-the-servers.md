# Merging the servers of 73338cdf

**The problem.** 73338cdf and ab3137f8 had each changed the replica, the server and the repairs. Neither side knew the other's rules, and most of the clashes merged with no conflict.

## Replacing a server

73338cdf added a newcomer to the placement, and later cut that back to the `replicas` of its own server's `cluster.toml`. With an old file it cut every placement, and [erased replicas](../../bugs/operating/old-description-erases-replicas.md) with no operator.

| Option | Why, or why not |
|---|---|
| Store the size in the membership | That is in every log, checkpoint and hard state of formats 6 to 8, by position |
| Take the size that most shards have | A cluster of one shard can't tell |
| Remember the size in the balancer | The next balancer would have to guess |
| **Put the newcomer in the gone server's place** | The size never changes, so nothing needs to know it. The second step goes, and so does the override's own idea of the size |

It costs this: a server that returns in the middle is no longer kept. The shard has two copies until the newcomer has caught up, as it had for the ten minutes before.

## Leaders that were passed over

The [mandate](../restores/mandate.md) gave way to the store lease. Its tests stay, and the one that it failed now passes: most servers without the store, beside an override by a few.

## Added shards

- A server used to start a replica of any shard of which it had got a message. A disk that has missed a restore sends messages though it hears none, and so gave the restored cluster a shard that could never have a leader. Now only a server that may hear its peers tells them how many shards it runs.
- Vouching still refuses a claim for a shard that the voucher does not run. To ignore that shard would let such a disk in. If the shard is real, the voucher soon hears of it from a vetted server or from the marks.
- Founding needs a whole reading of the marks, which a server with a twin or an old store does not get. It could have had one before either showed, so the server looks again at each call.

## Repairs

A repair that gave a file its first name again did not count it for its quota, so a replica that read a checkpoint had another account than one that did not. A directory that gave way to its other copy lost the charge by which its quota finds that shard.
Teaching each repair about charges would not have reached the trees below them. So one more repair sets an inode's charge to what its directory gives, a level in each round. A file with names under different quotas takes the innermost. Going by the name that was reported would have moved it back and forth for ever.

The rescue of a batch dropped a file without a name, since no entry can have that place's name. A file that was to get its first name was freed with its session.

## Formats

Replaying a log of format 8 kept birth times for the files whose atime it changed, and the checkpoint before had none. Replicas with different checkpoints then had different digests, until the upgrade forgot them all. A comparison in the old log could have stopped a healthy replica. No test saw that; it was found by reading. Births now count only from format 10 on.

## Threads

A shard's disk threads end when they have no work, so the scrub of a checkpoint can't be a timeout in one of them. The shard's thread now orders it, behind the saves.
