# A server's own client dialled the servers' former addresses

**Symptom.** The recorded cluster of format 10 never removed its expired tree in the test, though it did when it was started by hand. The test gives every server a new port.

**Cause.** A server removes expired trees, moves directories and ends claims as an ordinary client. That client took its addresses from the roster alone, while links to peers and homes prefer `cluster.toml`. A cluster has a roster once its servers have been changed or overridden, and the steps for a changed address leave it as it is. So those jobs waited for good, and nothing was logged.

By reading, it was worse in the trial of a backup. There the roster has the live cluster's addresses, and the same credentials work. A kept tree that is abandoned in the copy would have been expired in the live cluster, where its job might still run.

**Fix.** One function, `Shared::addresses`, says where a server dials the servers.

**Test.** `a_crashed_format_10_cluster_keeps_its_claims_seals_quotas_and_revocations_and_removes_its_expired_tree` fails without it. The harm to a live cluster was not staged.

**A wrong guess.** The dead job's session was taken for the cause at first, since a kept tree's time begins only at its eviction. The test did need that eviction too.
