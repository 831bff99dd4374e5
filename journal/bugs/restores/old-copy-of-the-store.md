# An old copy of the store took synced files

**How it showed.** Found by testers of the operator's tools. The store was copied to a new disk, and one worker kept the old `cluster.toml`. Or a backup was mounted over it. Or a power cut undid the guide's move of it, which did not sync the old disk.
`fsync` succeeded, others got `EIO`, and `status` exited with 0. It also did while a server could not read the store at all.

**Cause.** Only the marker was checked, and a copy has that. Servers did see that their marks had gone, and wrote them again, which erased the evidence. `status` counted only failed writes.

**Fix.** A server's last marks are its *stamp*. It keeps that on its disk, and tells its peers and clients. A store has the stamp if it has that object, or a later one that [descends from it](abandoned-store-is-ahead.md). So a late listing does no harm, and an error is only an outage.
Every write to the store checks the stamp, and so does a read before it takes a pack for missing. Until a server has written, the count of spent tickets stands in, since a cold start raises that first.

A server whose store lacks its own stamp, or most of its peers', treats it as away, and writes nothing there. That ends when the right store is back, or with `deputy accept-store`. `status` reports it, and failed readings too. The guide's move syncs both disks.

To have the leader look for each upload would be exact, but would cost every batch a request to the store.

**Cost.** With a bucket, a mount that uploads asks for one byte every 2 s, beside an upload. A server makes up to five such requests before it reads or writes marks, and sends each client a small message when it has written. A store that has really lost its last writes now needs an operator.

**What is left.** A copy that has the latest marks passes until the servers write again: about a second after the next change.

**Tests.** In `backups`: `a_mount_that_still_has_the_old_place_…`, `an_old_copy_in_the_place_of_the_store_…` and `servers_that_start_beside_an_old_copy_…`. Also `server: marks::tests::a_store_that_is_away_has_not_gone_back`.
