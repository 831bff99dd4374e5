# After an override, newly synced files gave EIO (L7)

**How it showed.** An override gave up the retirement of a shared pack that had been compacted since. Files written afterwards were pointed at its holes.

**Cause.** The pack's list of hashes shared a block with a live chunk, so it survived, and the new index believed it.

**Fix.** A compacted pack lists nothing. And [each chunk is read](../contents/sync-rests-on-a-lost-shared-pack.md) before a client is sent to it, which also covers a pack that is compacted or deleted after its list was read.

**Test.** `packs: sharing::a_compacted_pack_lists_nothing_to_share`.

**Cost.** None.

**What an override can still do.** It may give up removals whose packs have been collected. Those files come back and give `EIO`, [never other bytes](zeros-after-an-override.md), and `fsck` names them. Their bytes are nowhere, so there is no cure; that is part of the loss that the operator accepts.
