# Collecting packs by mark and sweep

Only its own batch can point a file into a pack, so once that batch is applied or impossible, the live part only shrinks. Any snapshot of
committed state is then safe to collect from, however old. That spares the shard a count for each pack, and the collector any lock,
lease or log entry: two collectors at once, or one paused for an hour, at worst bring garbage back. Listing the store finds what counts
never would, such as the packs of a client that died before it sent their batch.

The price is visiting every file. 200,000 packs in a directory took 1.5 s to list. With 100 million extents, listing and marking took 2.5 s
when they came in pack order and 14.6 s when scattered. Those extents were generated, so walking a real tree of that size comes on top; it
has not been measured. The collector rests twenty times as long as it marked, and at least 2 s, or up to 16 s while it finds nothing.

- A pack is compacted when over half of it and at least 64 KiB is dead, *in two rounds running*. In the middle of an `rm -rf`
  many packs are mostly dead, and about to be wholly so.
- Compaction verifies what it keeps, and leaves a damaged pack alone: the fault may be in that one read.
- A temporary file goes only with its pack. Going by age looks harmless, but writers reuse the name, and a compactor that was
  merely paused would then rename another's half-written file over a live pack. So a crash in mid-compaction wastes one file until then.

Packs that many batches point into are [another matter](stored-once.md).

## One bucket, two lives

Every object is under the cluster's random id, so clusters that share a bucket never meet. The danger left is forming a cluster again from
the same `cluster.toml`: its sessions would start from 1, overwrite old packs and collect the rest. `--form` on a blank disk therefore does
nothing if the store has packs. An operator's override that gives up committed entries is not covered: packs may already have been
collected for removals that it undoes. Those files give `EIO`, and `fsck` names them.
