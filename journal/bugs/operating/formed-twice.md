# A cluster could be formed twice (L5)

**How it showed.** `--form` on blank disks that had been started once formed an empty cluster over a used store, and overwrote its packs. After `add-server`, `--form` on a wiped
server worked out other first memberships than the real ones, waited for the wrong servers, and lost files.

**Cause.** The guard ran only for an empty directory, and looked only for packs, which small files don't make.

**Fix.** Forming writes the server's object among [the marks](../restores/restored-disks-go-back-in-time.md), with the list of founders. A server is formed only if the list is the same, no shard has served, and there is no pack;
or if the list is the same and that server has no object yet.

**Tests.** `a_cluster_that_has_served_is_not_formed_again` and `a_server_that_was_added_later_is_never_formed`, in the server's tests.

**Cost.** Forming needs the store to take a write.

**An attempt that failed.** Refusing any second forming of a server also refused `up --no-start` followed by `--form` on the real disks. Until a shard has served, that is harmless. The first mark is written within 0.1 s of that.

**Another.** At first no server could be formed once any shard had served. But the first three of five serve before the fourth is formed, and the shards of the last two then waited as if their disks were lost.
Test: `founders_may_be_formed_while_the_shards_of_the_first_already_serve`.
