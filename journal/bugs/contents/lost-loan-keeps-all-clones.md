# A loan whose answer was lost kept the room of all later clones

**Found by** a tester of contents.

**How it showed.** A `cp` was killed while its shard elected a leader. From then on the store kept every file that any mount cloned into that shard, though original and copy were gone.

**Cause.** The shard had logged the loan. Only the call would have asked again, so the mount never heard of the loan, and never ended it. One open loan holds the horizon back.

**Fix.** After a welcome the mount itself asks again for a loan that it was waiting for. The end of that one ends all before it.

**Tests.** `client: session::tests::a_loan_is_asked_for_again_after_a_welcome_though_its_call_is_gone`.

**Cost.** One more entry after such an election.

**Left.** A mount that dies with a loan open holds the horizon back in the same way, until its session ends. Reporting which loans are open would not do by itself: a hold remembers only the latest loan on its pack, and an earlier one may still be open.
