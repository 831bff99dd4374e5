# An override took the bytes of clones on other shards

**How it showed.** By reading, and then on real processes. A file of shard 0 was cloned to shard 1. Shard 0 was overridden from a backup that was older than the clone, and shard 1 lost nothing. `fsck` passed. After `deputy release-packs` the original was removed, and the saved copy could not be read.

**Cause.** A hold is an entry in the keeper's log, and the copy is one in the borrower's. An override can give up either without the other.

- A keeper that has lost the hold deletes the pack with the original, however much later that is removed.
- A borrower that has lost the copy, or removes it later, tells the keeper that it uses nothing. The keeper frees the bytes, though the operator may still go back to the disk that was passed over. This one is by reading.

**Fix.** An overridden shard keeps all its older packs until they are released, so nothing is lost before that. `release-packs` now audits every shard, and has each keeper log the holds that files need, under the borrower's latest loan. And an overridden borrower shows no horizon until then, so none of its holds ends.

Having keepers go by all censuses, with or without a hold, would need no command. But a shard that has never borrowed writes no census, and that looks the same as one that is late.

**What is left.** A clone that stays unsaved from before the override until after the release is in no audit. A borrower that has lost all its loans has no horizon until it borrows again, and its old holds keep their packs until then.

**Tests.** `server: audit::a_keeper_gets_back_the_holds…`, and `shard: a_borrower_accounts_for_no_loan…`.
