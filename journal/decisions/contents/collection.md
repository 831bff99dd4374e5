# Collecting packs by mark and sweep

Only its own batch can point a file into a pack, so once that batch is applied or impossible, the live part only shrinks. Any snapshot of
committed state is then safe to collect from, however old. That spares the shard a count for each pack, and the collector any lock,
lease or log entry: two collectors at once, or one paused for an hour, at worst bring garbage back. Listing the store finds what counts
never would, such as the packs of a client that died before it sent their batch.

The price is visiting every file. 200,000 packs in a directory took 1.5 s to list. With 100 million extents, listing and marking took 2.5 s
when they came in pack order and 14.6 s when scattered. Those extents were generated, so walking a real tree of that size comes on top; it
has not been measured. That was done every round at first, and is now done [once](#following-instead-of-walking).

- A pack is compacted when over half of it and at least 64 KiB is dead, *in two rounds running*. In the middle of an `rm -rf`
  many packs are mostly dead, and about to be wholly so.
- Compaction verifies what it keeps, and leaves a damaged pack alone: the fault may be in that one read.
- A temporary file goes only with its pack. Going by age looks harmless, but writers reuse the name, and a compactor that was
  merely paused would then rename another's half-written file over a live pack. So a crash in mid-compaction wastes one file until then.

Packs that many batches point into are [another matter](stored-once.md).

## Following instead of walking

The collector rested twenty times as long as it had marked. At 500 million files on eight shards a round would have come every few minutes, while the farm's outputs fill a disk in two. And each snapshot
made the shard's own thread copy every page and table that it touched meanwhile.

Now a new leader's collector walks once. From then on the tree notes each extent that comes or goes in a *trail*, and a round takes that, with the sessions' watermarks, in one step. The result is exactly what a walk at that
moment would have found, so the argument for safety is unchanged. The trail is no part of the replicated state, only leaders keep one, and if it overflows the collector walks again.

| What the collector keeps | |
|---|---|
| Live bytes for each pack | Enough to delete, but compaction would still need a walk |
| A count for each block | 4 or 8 bytes for 4 KiB, whatever the pattern |
| The difference between two snapshots, by shared pages | No hook in the tree, but a snapshot would always be held, and the shard would copy for ever |
| **The offsets at which the count changes** | Chosen. A whole pack is two entries, and the counts add up however extents are cut or joined |

The others were not built. A round then looks only at packs that have lost something. Listing the store is still needed for packs that no file ever had, and is spaced at twenty times what it takes.
The simulator's collectors use the trail too, and compact private packs by it, so a missed extent loses bytes there (`HideGainedExtents`).

Still on the shard's thread: a copy of the table of sessions and of the list of resident packs, once a round. Shared packs are still listed and counted in every round, which is spaced by that cost.
500 million files have not been run.

## One bucket, two lives

Every object is under the cluster's random id, so clusters that share a bucket never meet. The danger left is forming a cluster again from
the same `cluster.toml`: its sessions would start from 1, overwrite old packs and collect the rest. `--form` on a blank disk therefore does
nothing if the store has packs. An operator's override that gives up committed entries is not covered: packs may already have been
collected for removals that it undoes. Those files give `EIO`, and `fsck` names them.
