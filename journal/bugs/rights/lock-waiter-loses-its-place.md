# A waiter for a lock was passed by a younger one

**Who found it.** The engineer who worked on renewals, when a change of timing elsewhere made `custody::waiters_are_woken_in_order…` serve five waiters in the order 0, 1, 2, 4, 3.

**Cause.** A waiter is told to ask again every second. One left the queue as soon as its query went to the log, and the lock looked free until that entry was applied. If the next waiter's second ended in that commit, its query went to the log too, and was refused there. It was then in no queue for a round trip, and a younger waiter could get the turn. No lock was ever held twice.

**Fix.** While others wait, a waiter keeps its place and its turn until its lock has been applied (`shard/src/leader/lock_queues.rs`).

**Test.** `shard: locks::a_waiter_that_asks_again_while_an_older_ones_lock_is_being_logged…`.

**Cost.** If the log refuses such a lock because its session has too many, younger waiters wait out its turn, which is 0.2 s for a mount that is near.
