# Damage to checkpoints added up unseen

**Found by** a tester of the operator's tools.

**How it showed.** One bit was flipped in each server's checkpoint while they ran. After a clean restart no server had the shard.

**Cause.** Nothing read a checkpoint at rest, and an idle shard keeps its own for good.

**Fix.** Each is read back from the disk every 10 s, and 4 s later for each MiB of it. One that is damaged, missing or not the one that was saved is saved anew from memory. `fsck` and `status` still say nothing of it meanwhile.

**Test.** `checkpoints_that_are_damaged_removed_or_mixed_up_at_rest_are_replaced_while_the_servers_run`.

**Cost.** Reads of up to 256 KiB a second for each shard, on average.
