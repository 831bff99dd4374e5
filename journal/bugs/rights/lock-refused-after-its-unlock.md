# W10: a lock was refused after its holder had let go

**How it showed.** `LOCK_NB` and `F_GETLK` met a lock whose holder had unlocked and closed, for as long as the holder's writes took to be saved.

**Cause.** An unlock returns at once, and leaves only behind the work that it guards. The shard refused by its own table.

**Fix.** The leader holds such a call, and asks the holders whether their locks stand (`shard/src/leader/locks.rs`). One that does refuses the call, and names the bytes that are still held. Otherwise the call waits for the unlock.
A notice sent at each unlock would have left a round trip in which the answer is wrong. Waiting for that notice would make unlocks wait for the servers, and `close` can't wait for it at all.

**Tests.** `sim: locks::a_lock_that_has_been_let_go_refuses_nobody…`, and the comparison with tmpfs across two mounts. The oracle excused a refusal for 5 s after an unlock. Now it is 1 s, which a lock that an interrupted call had asked for needs.

**Cost.** The protocol has two more messages. A refusal takes a round trip to the holder instead of an entry in the log. It waits for a silent holder as a reader would, and for the store if a lock that was let go guards an upload.

**Two hangs that the first fix brought.**
- The holder's word counts for one query, and a query was held for a second. So with a holder further away than that, `LOCK_NB` and `F_GETLK` never returned. Such a query is now held for 3 s, and the question is repeated meanwhile.
  `sim: locks::a_lock_refuses_a_call_that_will_not_wait_however_far_away_its_holder_is`.
- Holders that each let go at once had all done so when they were asked, and a distant call never met the lock free. Now a lock that is granted during a call refuses it unchecked.
  `sim: locks::a_call_that_will_not_wait_ends_though_the_lock_keeps_changing_hands`.

**Three rare waits that were left.**
- Only eight locks were checked. If all were on their way out, the call waited though a ninth stood. Now a holder answers for all its locks, and after a second every holder is asked. `sim: locks::a_lock_that_stands_refuses…`.
- A holder over 3 s away was never heard. Now its word counts for the call, and not for one query. `shard: locks::a_holders_word_refuses…`.
- A lock that was granted to a descriptor which had failed meanwhile stayed at the shard, with no unlock coming. Now every call that ends without its lock gives it back. `client: a_lock_that_is_granted_to_a_descriptor…`.
