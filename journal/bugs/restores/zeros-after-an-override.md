# After an override, a small file read as zeros

**How it showed.** A small file was overwritten, its resident pack was shelved, and a mount read another file from that pack. All disks were restored to before the overwrite, and overridden.
That mount then read zeros for the file, with no error and no loss. A fresh mount read it right.

**Cause.** A pack was shelved with zeros in place of its dead parts, under valid checksums. That broke the format's one rule, that whatever passes a checksum is the right bytes.
Three memories rested on "a dead part stays dead": that the pack is shelved, its cached segments, and its layout.

**Fix.** Nothing but a pack's own bytes is stored. The shard keeps the dead bytes that share a block with a live part, or with the end of an open pack, as filler. Every other dead block is a hole.
So the worst that an old object can give is `EIO`. And a mount reads the right bytes: it forgets at each welcome which packs are shelved, and a read that meets a hole or an early end asks the store once more.

**Rejected.** Only dropping the caches when a session ends. Read-ahead into the old object, or a late write by a leader that was passed over, would still give zeros.

**Tests.** `shard: residents::tests::each_block_with_a_live_part_is_shelved_with_its_own_bytes…`, `packs: a_sparse_pack_has_the_blocks_that_its_parts_fill…` and `reading::a_pack_that_is_shelved_again…`,
`sim: small_writes::a_client_asks_a_new_leader_again…` and `small_files_outlive_their_neighbours_in_a_pack`. The simulator never overrides, so it could not see this. Its store now has the same holes.

**Cost.** Up to 8 KiB of filler stay in memory beside each run of live parts, within the same limits. The first read of a pack with holes takes three requests, as for a compacted one.
After a change of leader a mount asks again about each shelved pack that it reads. Each part has a new flag in checkpoints.

**What is left.** A write by a leader that was passed over may land after the pack has been shelved again. The files that were dead for that leader then give `EIO`, and `fsck` names them, like others whose removal was given up.
