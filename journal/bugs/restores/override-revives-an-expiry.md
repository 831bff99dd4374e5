# An override revived an expiry, which removed later files on intact shards

**Found by** a tester of the operator's tools.

**How it showed.** A kept tree was rescued by a rename, and got new files. Its top's shard went back to before that, and one `--keep` later the cluster removed the whole tree.

**Cause.** The cancellation was among the lost changes, and nothing else told of it.

**Fix.** Before such a shard opens, the repair ends the expiry of every tree with a part on it but a doomed seal's, and lists those trees (`admin/src/volumes.rs`).

The first fix looked only at the tops on that shard. A tester of the store then rescued a directory from a tree whose top was on an intact shard. The override put it back there, and the expiry removed it with its later files. Only a shard that has the old name can bring that back, so other trees still expire.

**Tests.** `restored_state::an_expiry_that_an_override_brings_back_removes_nothing`, and `a_tree_on_an_intact_shard_stays_only_if…`.

**Cost.** `Repair::Keep`, of format 11. The repair walks all kept trees, twice if it keeps any. An operator must remove the trees that were really to go.

**Not taken.** Holding expiry back until `release-packs` only puts the loss off.
