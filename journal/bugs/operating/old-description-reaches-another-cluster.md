# A mount with an old cluster.toml read another cluster's bytes, and saved into its store

**How it showed.** Found by a tester of the operator's tools. `deputy init` was run again for the same machines and store. One worker got the new credentials, and kept its old `cluster.toml`.
It was served. New files read as the old cluster's bytes, and what it synced gave every other mount `EIO`. A file with fewer `shards` gave `ESTALE` for saved files.

**Cause.** The cluster's id chooses its part of the store, but only disks were checked against it. No certificate or greeting named it.

**Fix.** Every greeting names the id and the number of shards, whatever the connection is for, and a server refuses a difference. Certificates would not do, since those that are issued must stay valid.
`status` names a mount or server that has been refused in the last 30 s.

**Cost.** The protocol's version rises, and a greeting has 17 bytes more.

**Test.** `server: roles::a_node_whose_description_has_another_id_or_number_of_shards_is_refused`.

A server with such a file and an empty disk is refused by its peers too, so it never leads and collects nothing. That was tried on real servers, with each of the two differences.
