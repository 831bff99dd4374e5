# After a stall of the store, the collector rested twenty times as long

Found by a tester of the store: a pause of 22 s would have stopped collection for 7 minutes.

**The cause.** The rest is twenty times what a listing took, and that included the wait.

**The fix.** It is at most 5 ms for each pack listed, or 16 s. The cost is that a store which lists under 4,000 packs a second is listed more often.

**The test.** `a_stall_of_the_store_earns_no_rest…`.
