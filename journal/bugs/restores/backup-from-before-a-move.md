# After an override from backups older than a move, a shard had no leader for good

**How it showed.** Found while testing the operator's tools. A shard moved from 0, 1, 2 to 0, 4, 5, those disks were lost, and 0 got a backup from before. The override was accepted, and 0 stayed a candidate. With more backups the shard served on its old servers, and a blank newcomer stayed at "catching up".

**Cause.** Other servers remembered the later membership, and all went by that to decide who takes part. Raft went by the log's.

**Fix.** From an override until an entry is applied after it, Raft goes by the membership that is known. A winner whose log lacks that one opens its term with it, in place of the empty entry (`replica/src/opening.rs`). All that this rests on is on disk, so a restart meanwhile changes nothing.

**Tests.** `old_members::a_backup_from_before_a_move_goes_on_with_the_servers_that_it_led_to`, `it_does_so_whoever_restarts_meanwhile`, `a_blank_newcomer_is_not_left_waiting`. Earlier tests restored old disks only where nobody who knew of the move answered.

**Cost.** Most of the servers that the move led to must run, if only with empty disks. Before, most of the backup's could do, if they were still members.

**Since then,** [one rule](../../decisions/restores/one-copy-goes-on.md) has changed much of this.
