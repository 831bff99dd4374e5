# `replace-server` fails when it is run again after its last step

**Fixed. Found by** [the outside check](../../measurements/new-promises-under-faults.md), once.

**How it shows.** The command was killed after it had moved every shard and taken the old server out of `cluster.toml`. The guide says to run it again, and that gave 1 with "there is no server 5". The cluster was healthy, with the new server in its place.

**Cause.** `member` in `admin/src/commands/servers.rs` wanted the old server in the file, from which `dismiss` removes it before the command ends. `remove-server` did the same.

**Cure.** An id that the servers' roster has used, and no longer lists, counts as a server that has left. Both commands then repeat their steps, which finishes any placement, and succeed.
`replace-server` also needs the new address to be listed already, so that an old id by mistake adds no server.

**Test.** `a_replacement_or_removal_that_is_complete_can_be_run_again`.
