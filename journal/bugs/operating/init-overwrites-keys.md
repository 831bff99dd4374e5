# `init` overwrote a live cluster's keys

**How it showed.** Found by a tester of the operator's tools. A cluster's file had another name than `cluster.toml`. `init` in that directory replaced `authority.pem` and `admin.pem`, and no command reached the cluster again.

**Cause.** `init` and `up` looked only for `cluster.toml`.

**Fix.** If `credentials/` holds any key, the new cluster's go in `credentials-<id>/`, which its description names. To refuse would have broken "run `deputy init` again", and the repeat of an interrupted attempt.
To keep the old authority would have let the old cluster's clients into the new one. Keys are made only once the store has been reached, so a mistyped store leaves none behind.

**Cost.** After such an `init`, the directory to copy has another name. The command prints it.

**Test.** `operator::init_keeps_the_keys_of_a_cluster_whose_description_has_another_name`.
