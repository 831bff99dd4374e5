# `replace-server` fails when it is run again after its last step

**Open. Found by** [the outside check](../../measurements/new-promises-under-faults.md), once.

**How it shows.** The command was killed after it had moved every shard and taken the old server out of `cluster.toml`. The guide says to run it again, and that gave 1 with "there is no server 5". The cluster was healthy, with the new server in its place.

**Cause.** `member` in `admin/src/commands/servers.rs` wants the old server in the file, from which `dismiss` removes it before the command ends. By reading, `remove-server` does the same.

**Proposed cure.** If the old id has been used and is no longer listed, and the new address is, finish the placement and succeed.
