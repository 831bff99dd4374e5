# Two lying clients could make a cycle within one shard

**How it showed.** One client prepares a move of `a` into `b/t`. Another moves `b` into `a/s`, without holding `a` as it should. The first then commits, and neither directory can be reached from the root.

**Cause.** A batch is checked for cycles when it is prepared, since [a commit must never be refused](synced-rename-loses-the-file.md). Nothing kept that check true meanwhile.

**Fix.** The check of any later move also follows the parents that prepared batches would give (`shard/src/state/prepared.rs`). So the second move is refused, before anything has been promised to it.
An honest client holds every directory on its way up, so none of them is in a prepared move.

**The first fix evicted an honest client**, and so lost its answered rename. It also followed the parent of a directory that a prepared batch would only *bring*. That move may have failed at the directory's origin,
where others can then hold it and move it, while this shard has yet to hear. Now the check starts only from directories that are here, and that the prepared batch keeps from everybody.
`a_directory_that_may_never_arrive_refuses_no_honest_move` failed before.

**Test.** `shard: batches::a_move_beside_a_prepared_one_makes_no_cycle`, which failed before.

**Cost.** A look in the table of prepared batches for each ancestor of a moved directory.

**Open until [vetting](../../decisions/shards/vetting.md).** A shard sees only its own directories, so a client that lied could make a cycle through another shard: `a_move_into_a_child_on_another_shard_makes_no_cycle`.

**An attempt** had a shard, whose walk up had left it, search the moved directory's own subtree for the one at which it had left. That refused the move in this test, but not the same move one step deeper:
`nor_does_one_into_a_grandchild`. It stopped no liar, and would have cost honest moves a search of the subtree, so it was not kept.

No check within a shard can end that. Take the path `a/b/c/d/e/f/g`, with `a`, `d` and `e` on shard 0 and the rest on shard 1, and move `a` into `g`. Shard 0 does not know the parent of `c`, and shard 1 does not know that of `e`.
Had `c` been moved to another directory of shard 1, the move would be honest, and shard 0 would have just the same log. The same goes for `e` and shard 1. So a shard that refused it would evict an honest client.

A cure needs another protocol: shards that walk up through each other's directories, keep those in place until the commit, and compare the parts that each was sent. That was not built.
The client can also leave out one shard's part, as the test does, or remove the whole tree, so a cycle gives it no new power.
