# `remove` and `clone` took the trial of a backup for the live cluster

**Found by** a tester of the operator's tools. `deputy remove /project`, aimed at the trial, removed the live tree, and a clone from the trial copied the live files.

**Cause.** Both went by the cluster's id, which a trial has too. The choice of a mount also passed over one that did not answer.

**Fix.** A mount tells its servers' addresses and its store as well. Two with one id are of one cluster if they share the store or an address, and a trial must share neither. A mount that does not answer now fails the choice, unless another says which cluster is meant.

**Cost.** A mount of format 10 tells only its id, and is taken by that until it is mounted again.

**Test.** `the_trial_of_a_backup_is_not_taken_for_its_original`.
