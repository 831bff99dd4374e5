# A store that was full to its last block never freed shared packs (H6)

**How it showed.** Files in shared packs were removed to make room. Nothing was freed, and writers waited for good.

**Cause.** No shared pack is retired or deleted without a census of each shard, and collectors exchanged those by writing them to the store.

**Fix.** A census that the store won't take is sent to the other servers, and kept on each one's *noticeboard* for a minute. Any census will do, however it came, so the rule for safety is the same.

At first one dead link between the leader of shard 0 and another shard's still kept the store full for good. Now each server passes on a census that it hears from its author: `noticeboard::tests::a_census_gets_round_a_dead_link`.

**Rejected.** Deleting the old census to make room: there may be none, the new one may be larger, and a waiting upload may take the block.

**Test.** `shared_packs::shared_packs_leave_a_store_that_is_full_to_its_last_block`, with two shards.

**Cost.** A new frame between servers, which each passes on once to all the others. After the store has room again, collection may lag by a minute. Compacting a pack that is partly in use still needs room for its live part.
