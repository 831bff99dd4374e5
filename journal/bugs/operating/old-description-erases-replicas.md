# `add-server` with an old cluster.toml erased two replicas of three

**How it showed.** Found by a tester of the operator's tools. A cluster had grown from one server. A fourth was added with the first file. One copy of the shard was left, `status` said "healthy", and one empty disk then lost it.

**Cause.** A change of servers takes those from the cluster, but `replicas` from the file. `status` never compared the two.

**Fix.** `add-server`, `replace-server` and `remove-server` refuse a file with fewer replicas than a shard has, unless given `--drop-replicas`. To ignore the file would leave no way to shrink a cluster.
`status` names a shard that has fewer than the file asks for.

**Cost.** A script that lowers `replicas` needs the option.

**Tests.** `server: membership::a_description_with_fewer_replicas_erases_none_without_consent` and `operator::status_names_a_shard_with_fewer_replicas_than_the_description_asks_for`.
