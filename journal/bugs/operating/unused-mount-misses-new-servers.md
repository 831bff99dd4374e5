# A mount that was unused while all servers were replaced hung for ever

**How it showed.** Found while testing the operator's tools. Its first call never ended, though it had been given the new `cluster.toml`, as the guide says.

**Cause.** A mount dials nobody until a call needs it, hears of new servers only from old ones, and read its file once. One that is paused or cut off meanwhile fares the same. Every test kept its mounts busy.

**Fix.** It reads the file every 2 s. When it [finds no leader](../restores/roster-outlives-a-restore.md), it also tries the servers there.

**Test.** `servers::a_mount_that_was_unused_while_all_servers_were_replaced…`

**Cost.** A thread, and a small read every 2 s.
