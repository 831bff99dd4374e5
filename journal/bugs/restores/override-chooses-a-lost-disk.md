# An override chose a disk that a restore had missed

**Found by** a tester of the operator's tools.

**How it showed.** A restore missed one server, so the shards waited, and `status` offered an override. That chose the missed disk, whose server hears no peer. No shard served, and an empty disk no longer helped.

**Cause.** The plan goes by the logs alone, and that one was the longest. Its last entry then got into the restored store's marks.

**Fix.** The command does nothing if the store has gone back for the server that it would choose. To pass that copy over by itself would be wrong if the server has only mounted the wrong store.

**Test.** `server: restores::no_override_goes_on_with_a_disk_…`

**Cost.** The operator must first mend that server's store, accept it, or name another copy.
