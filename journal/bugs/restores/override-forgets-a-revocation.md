# An override let a revoked worker back in

**Found by** a tester of the operator's tools.

**How it showed.** Shard 0 went back to before a revocation. `fsck --repair` and `status` passed, and the worker read and removed a newer file.

**Cause.** Each shard logs revocations for itself, and nothing compared them.

**Fix.** `deputy revoke`, or later shard 0's collector, also records them in the store, which is the witness if every shard goes back. `fsck` reports a shard that lacks any of the union, and the repair restores those before a shard opens (`admin/src/revocations.rs`).

**Tests.** `restored_state::a_shard_that_goes_back_gets_its_part_of_a_seal…`, `a_revocation_outlasts_an_override_of_every_shard…`.

**Cost.** Three admin calls of format 11. `fsck` and the repair now need the store even if no file has contents.

A restore of disks and store together needs [a list that is in neither](full-restore-undoes-revocations.md).

At first `deputy revoke` failed if the store was away, which an existing test caught. Now the collector records what it could not, within 16 s of the store's return.
