# Long after an eviction, open files had old sizes and could be freed

**How it showed.** Found by a tester of load. With 5,000 open files, a mapping missed an append that was made 3 s after its mount was back. With 15,000, an open file that was removed then gave `ESTALE`.

**Cause.** A file has no pin or watch until its right is back, and the client asked for 128 at each timer: about 500 a second.

**Fix.** It asks at each welcome, and for more whenever one is back, so 128 queries are under way until none is left (`client/src/recall/forfeit.rs`). An answer that regains nothing starts no query, so a refusal makes no loop.

**Test.** The client's `all_open_files_are_regained_after_an_eviction_with_no_wait_for_a_timer`.

**What is left.** The last file is back after a commit for each 128 open files, and can have an old size until then. Restating all pins in one message would need a shard to take them with no right behind them.
