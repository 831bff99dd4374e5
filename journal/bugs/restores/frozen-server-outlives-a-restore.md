# A server that was frozen through a restore stopped the restored cluster

**How it showed.** Found by a tester of the servers. A server had joined after the backup, so the restored `cluster.toml` did not list it, and nobody stopped it. When it thawed, the others took its roster. Its log won, and the two good replicas stood aside.

**Cause.** Only a server that starts asks whether the store [has its stamp](what-outlives-a-full-restore.md) before it speaks.

**Fix.** A server that introduces itself names its stamp, and the receiver takes its roster only if the store has that. To have the sender look again would not do: it does not know that it was frozen or cut off until it has spoken.

**Cost.** A returning server that knows none of the running ones hears of them only while it can read the store.

**What is left.** A write of its marks that was under way as it froze can land in the restored store, and then passes for its stamp.

**Test.** `backups::a_server_that_is_frozen_through_a_restore_…`
