# An override took the bytes of clones on other shards

**How it showed.** By reading, and then on real processes. A file of shard 0 was cloned to shard 1. Shard 0 was overridden from a backup that was older than the clone, and shard 1 lost nothing. `fsck` passed. After `deputy release-packs` the original was removed, and the saved copy could not be read.

**Cause.** A hold is an entry in the keeper's log, and the copy is one in the borrower's. An override can give up either without the other.

- A keeper that has lost the hold deletes the pack with the original, however much later that is removed.
- A borrower that has lost the copy, or removes it later, tells the keeper that it uses nothing. The keeper frees the bytes, though the operator may still go back to the disk that was passed over. This one is by reading.

**Fix.** An overridden shard keeps all its older packs until they are released, so nothing is lost before that. `release-packs` now audits every shard, and has each keeper log the holds that files need, under the borrower's latest loan. And an overridden borrower shows no horizon until then, so none of its holds ends.

Having keepers go by all censuses, with or without a hold, would need no command. But a shard that has never borrowed writes no census, and that looks the same as one that is late.

**An unsaved clone** is in no audit, and its client still takes the lost hold for logged. Its loan stays open until it is saved, so the release first waits for every loan that is open when it begins. Later loans ask for their holds anew.
Ending those loans by force would have evicted healthy mounts. Having a client forget its holds at a keeper's new era would not cover a batch that is already on its way.

**`fsck`** now reports a file that points into another shard's pack without a hold, and `--repair` logs the hold. Two shards are not captured at one moment, so it believes that only if three audits in a row agree. A keeper that awaits the release is exempt.

**What is left.** A borrower that has lost all its loans has no horizon until it borrows again, and its old holds keep their packs until then.

**Tests.** `server: audit::a_keeper_gets_back_the_holds…` and `fsck_finds_a_clone_that_has_no_hold…`, and `shard: a_borrower_accounts_for_no_loan…`.
