# `status` called a cluster healthy whose store took no writes

**How it showed.** Found while testing the operator's tools. With a full or read-only store a sync of new contents waited, and `status` exited with 0.

**Cause.** It only reads the store's marker.

**Fix.** Each server writes its marks there whenever a shard has moved on. One whose writes have failed for 3 s says so, and `status` reports it.

**A bug that the fix brought,** found in testing. In an idle cluster the report outlasted the outage, since a server that had read another's marks had nothing to write. Now it writes again after each reading until that works. Test: `and_no_longer_once…`

**Test.** `operator::status_says_so_while_the_store_takes_no_writes`

**Cost.** A field in a server's status.

**The rest.** That missed a store which still takes small objects, and one beside a cluster where nothing changes. So `status` now has one server write 8 MiB that can't be compressed, and delete them: `status_says_so_while_an_idle_clusters_store…`.
Each `status` costs the store that write. A store that needs longer for it than `--timeout` counts as full, since a full S3 store may only keep asking for retries.

**A server that died during that test** was taken to have passed it, as a reader of the code found. Only its word that the store has passed counts now: `status::tests::a_test_of_the_store_whose_server_dies…`.
