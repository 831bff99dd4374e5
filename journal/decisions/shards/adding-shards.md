# Adding shards

## The problem

The number of shards was a line in `cluster.toml`, which each disk checked, and which some forty places read. A farm that outgrew it had to copy its tree to a new cluster.

Nothing needs rehashing: an inode's number names its shard, and a moved directory leaves a forwarding note. The dangers are elsewhere.

| What goes by the number | What could go wrong | Now |
|---|---|---|
| Forming | A blank disk founds a shard again, and its numbers and pack names are used twice | See below |
| The census of shared packs | A collector with the old number deletes what only a new shard names | The number comes from the snapshot that the first shard's own census comes from |
| Retired packs, revoked certificates | A new shard accepts what all others refuse | It logs both before its first session |
| Transactions | A shard evicts a client that names a peer it does not know | All log *known* before any client is sent there |
| Clients | `ESTALE` for a forward to an unknown shard | `Reply::Shards` precedes the welcome, and follows each change |
| The index's partitions | Chunks go to a partition that has never seen them, and all is uploaded again | They stay by the founding number |
| Notes of elections, pings, repeated decisions | New shards miss them | By the logged number |
| `fsck` | A directory that moves during the check seems lost, and `--repair` puts a blank behind it | It starts again if shards appeared before its second mark |
| `revoke`, `evict`, `override`, `status`, moves of replicas, expiry, the balancer | New shards are passed over | They ask the servers |
| Marks, eras, the store lease, claims | Nothing: they are kept by shard, or by server | |

## Founding once

Options:

1. **The command formats the new disks,** as `--form` does. Run again after a crash, it can't tell a disk that was never formatted from one that was wiped.
2. **Found while the first shard's log says that the shard is being formed.** The order can be late, and that log can be restored from a backup.
3. **The store is the witness.** A new shard serves only once the store has its mark. A replica founds only if it has itself read the store since it started, and found no mark.

The third is used, with the second as the source of the order. It needs no new object, and the order may come at any time, so the simulator repeats it for ever.
Its cost is that an addition waits for a mark to be written and read, about two seconds, and can't finish while the store is away.

Two plans with different founders would make two shards of one id. That takes an override that loses the first plan before any mark. So after an override of the first shard the command
needs an answer from every server, and keeps any placement that one of them has.

## Why three steps

With two, the collector must either count shards that are not founded yet, so that one dead founder stops all collection, or clients are sent to a shard that has yet to inherit, and wait there for as long as the first shard is down.

## Wrong guesses

- Reading the number after the censuses seemed enough. But a deposed leader's collector reads its successor's census from the store, and would join that with its own old number. It now uses its own.
- The first shard's log seemed enough for the collector. An override can take the count out of it while the new shards keep their files. So the marks count too, and the steps are then taken again.
- A client seemed to meet a shard's number only in a shard's reply. But the benchmark's inspectors and the servers' own clients are handed an inode, and got `ESTALE`. A client now asks the first shard before it says that there is no such shard.
- Restoring all disks from before an addition left shards that the marks show and no disk has. They can be neither founded nor overridden. `override` now gives each an empty copy that counts as damaged, and goes on from that in a new era.
- `remove-server` planned its moves once. Shards that were added meanwhile went to the leaver, which had most room, and the command then said that its disk was no longer needed.
  With one replica that was their only copy, and with three they waited for an override. It now plans again until it has placed every shard.
  That still missed an addition in its last quarter of a second, before any server showed the new shard. So the first shard's leader now gets the last roster first, and refuses whichever of the two comes later.
- It seemed enough that every founder had answered. But one answered while its disk was still blank, crashed, and then counted as a lost disk, so one real loss stopped the open shard.
  No founder now joins the first election until all have said that the first entry is synced. A founder that can't read the store therefore holds the addition up, as a dead one does.

## What is left

- A cluster that is founded with fewer than eight shards keeps that many partitions of the index. `init` founds at least eight.
- A founder that dies within the first second holds the addition up until it returns, or is overridden.
- A new shard may be led by a server that clients can't reach. Its first users then wait until the lead has moved, as with any shard. Two simulator seeds in 1,000 cut that server off within 20 ms of an addition.
- `deputy check --storms growth` judges answers, but no waits: its probes are placed at the start, and cover no added shard. The simulator judges both.
