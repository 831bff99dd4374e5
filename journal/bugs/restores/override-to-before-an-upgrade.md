# An override to before an upgrade skipped the newer repairs

**Found by** a tester of the store.

**How it showed.** A shard went on with a backup from before `deputy upgrade --finish`, so it was in format 10 again. If it was shard 0, the repair restored no revocation or seal and kept no expiring tree, and exited with 0. A revoked worker was let in. Any other shard ignored the repairs that its format lacks, and stayed shut.

**Cause.** The repair took shard 0's format for that of all, and nothing finished the upgrade again.

**Fix.** A repair first brings each shard to the newest format that a server or shard is bound to (`admin/src/commands/upgrade.rs`). Revocations need no new entry, so they are restored whenever the servers' builds can tell of them.

**Tests.** `restored_state::a_shard_that_goes_back_to_before_an_upgrade…` and `a_revocation_outlasts_an_override_of_every_shard_to_before_an_upgrade`.

**Cost.** A client of the old build that has connected to the restored server holds the repair up until it is stopped. The command names it.

**Left.** If every disk that answers is from before the upgrade, nothing shows that it was finished. The cluster is then in format 10, and its expiries stay as the backups had them.
