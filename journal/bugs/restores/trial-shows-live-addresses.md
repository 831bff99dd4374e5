# `status` of a backup's trial showed the live cluster's addresses

**Found by** a tester of the operator's tools.

**How it showed.** After a `replace-server`, the trial's `status` called a live server's address down, while it was the trial's own server that was dead. No live server was contacted.

**Cause.** The table preferred the roster's address, which the backup had brought along. The command dials the one in `cluster.toml`.

**Fix.** The table prefers that one too.

**Test.** `status_shows_the_address_that_it_has_dialled…`.
