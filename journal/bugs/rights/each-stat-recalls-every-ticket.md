# After an election, each `stat` recalled every holder of a ticket

**Who found it.** A tester of [tickets](../../decisions/rights/tickets.md).

**How it showed.** 90 mounts made names in 24 directories and synced. The leader was killed, and all of them asked for each directory's attributes. The shard sent 101,000 to 157,000 recalls, and a `stat` took 10 s with every mount healthy.

**Cause.** A query for a whole directory took the unheard holders for writers, and had each flush. Flushes are not shared between queries.

**Fix.** Such a query waits for the directory's one roll call, as a query for a free name does. Three special cases went with that.

**Test.** `tickets::all_who_stat_a_directory_after_an_election_share_one_roll_call`, in the simulator.

**Cost.** Just after an election, a listing waits for the roll call and then recalls the writers, which is one more round.
