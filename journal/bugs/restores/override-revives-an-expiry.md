# An override revived an expiry, which removed later files on intact shards

**Found by** a tester of the operator's tools.

**How it showed.** A kept tree was rescued by a rename, and got new files. Its top's shard went back to before that, and one `--keep` later the cluster removed the whole tree.

**Cause.** The cancellation was among the lost changes, and nothing else told of it.

**Fix.** Before such a shard opens, the repair ends every expiry on it but a doomed seal's, and lists those trees (`admin/src/volumes.rs`).

**Tests.** `restored_state::an_expiry_that_an_override_brings_back_removes_nothing`.

**Cost.** `Repair::Keep`, of format 11. An operator must remove the trees that were really to go.

**Not taken.** Holding expiry back until `release-packs` only puts the loss off.
