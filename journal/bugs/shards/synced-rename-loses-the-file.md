# L1: a synced rename across shards lost the file

**How it showed.** A rename from one shard to another was fsynced, and then the file had no name. The participant's packets were lost for under a second, and meanwhile another mount
relocated the source directory to that shard. Simulator seed 90023322 was its sibling: a batch whose transaction was lost already arrived after such a move, and its honest client was evicted for overstepping.

**The cause.** A shard worked out which effects of a change were its own from what it had when it looked, once to prepare and again to apply. The directory had arrived in between, so it took
that half for its own too, found no right, and dropped the batch.

**The fix.** The client states each shard's *portion* in the record, and nothing is worked out. The shard only refuses a portion that leaves out an inode which was born there and has stayed.

These were all the places where a committed batch could be dropped, or a value differ between prepare and apply:

| | Now |
|---|---|
| The scope, on the live path and in doubt. It also changed when an origin stopped forwarding | Stated |
| Prepare checked rights, and not whether the records fit the tree | The batch is applied and rolled back before it is prepared |
| A session that had given up a right lost its prepared batch when it ended, whatever the coordinator had decided | It is evicted at that handback, before anybody else can get the right, and the batch is in doubt |
| A live session's batch that failed at the commit (a limit on locks or names that was reached meanwhile, say) was dropped with the session | The session is evicted, and the batch is applied as one in doubt |
| A batch in doubt that did not fit was dropped without a word | It takes a lie or a bug. The server logs an error, `deputy_shard_dropped_commits_total` counts it and raises an alert, `deputy status` is unhealthy until `deputy fsck` has run, replicas compare that count, and the simulator fails. Stopping the shard would let one client halt it |
| A move is dropped at the end of its session if another client has brought that directory | Kept: an origin commits only one. If the commit is heard first all the same, that counts as above |
| Inode numbers, resident bytes, retired packs, orphans | Sound already: spent, kept or counted while the batch is prepared |
| The check for cycles | Made only at prepare (see below). Later moves [allow for it](cycle-beside-a-prepared-move.md) |
| Whether a file is remote; whether it is known | Worked out on applying, from what the batch's rights keep still, or harmless either way |

A bounce, a full shard and a full outbox refuse a batch only before it is prepared or applied, and the client keeps it.

**The first fix left one way open.** It took the check for cycles to be sound at the commit. But that walks up through whatever directories the shard has. One transaction moved `sub` into `inbox`,
out again, and `inbox` into `sub`. Another mount then brought `inbox` to the participant, where the first move now looked like a cycle: the session was evicted, and the batch dropped.
Runs of random renames, links and removals, with the participant held up while others filled each directory, met that about once in a hundred, and nothing else.

**Tests.** `sim: transactions::a_committed_rename_is_applied…` and `committed_renames_are_applied…` (each live and in doubt), and `a_lost_link_is_no_overstep…` (the seed); `shard: batches::a_committed_batch…` and `a_batch_is_not_prepared_unless_it_fits…`.

**The judges.** The oracle needed no new rule, and is what fails those scenarios without the fix. But random faults meet this about once in 15,000 seeds: a second client must make the
first entry in that very directory, that must hash to the participant, and both the client's word and the coordinator's must be held up meanwhile. So only the aimed scenarios catch it reliably.

**What it cost.** One byte in each record that spans shards: a new protocol and disk format. A participant applies each batch twice, and checks its rights again at each handback until the commit.
