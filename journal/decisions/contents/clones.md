# Clones hold their packs at the keeper, under a loan from the borrower

**Problem.** `deputy clone` read every byte and uploaded it again: 12 to 21 s for another mount's 200,000 files. A copy could not point into its original's pack, because collection rests on one rule. Only a pack's own batch points into it, so any snapshot of its shard, however old, shows all that will ever be needed.

A clone keeps half of that rule, since it points only at bytes that are live. What it breaks is that one shard sees all references, and that censuses of different moments can be added up.

| Option | Why not |
|---|---|
| Keep the copy's inode on the original's shard | Each file would be a transaction, and all clones of one toolchain would live on one shard. |
| Copy private packs to shared ones first | That moves the bytes once, and shared packs are retired too. A batch that points into one may bounce, and a clone has no bytes to upload then. |
| A record in the stream, which the copy's batch follows | It would need no round trip. But a silent client forfeits its read rights, so the hold could come after the original had gone. Answered work can be refused only by an eviction. |
| Hold the bytes at the shard of the original | A clone of a clone can come back to the first shard. Each then holds for the other, for good. |
| A hold for one numbered batch | No state at the borrower. But an idle mount never reaches a later number, and a busy one passes it before the answer comes. |
| Let every census list all sessions' watermarks | Clusters that never clone would write 24 KB for each shard in each round. |
| Hold groups of 16 neighbouring packs | Fewer round trips, but one hot file would keep 15 dead packs. Looking ahead in the cached tree holds only what is needed. |

**Chosen.** A loan at the borrower, and a hold at the pack's keeper: see [the design note](../../../docs/design/contents.md#clones). A call blocks for both and is tried again from the top, so the original is looked at after the hold is in the log.

**A wrong guess.** At first it seemed enough to read the censuses before the snapshot. A deposed leader's snapshot can be older than any census, however late it is taken. With a new census of the original's shard and no hold, it would delete what a clone had just taken. So the holds are read through the log, in rounds that have a held or retired pack to judge. That costs such a shard one entry in each round.

For the same reason a keeper's holds for itself last until it uses nothing of the pack. If they ended when its own snapshot showed the copy, a rival with an older snapshot would see neither.

**What is left.** Bytes that began as resident are copied, also once they are shelved. A horizon is one number, so the open loan of a dead mount delays the collection of all packs that its shard has borrowed since, until that session ends. Overrides [needed two more rules](../../bugs/restores/overrides-take-the-bytes-of-clones.md).

**Tests.** `sim: clones` has collectors that pause at any step, and two planted bugs, `IgnorePackHolds` and `SettleOpenLoans`. The audit requires a hold for each borrowed pack.
