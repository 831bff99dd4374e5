# A holder that waited for another shard was evicted for a short cut

**How it showed.** In seed 120053047 at 093f832 a holder had waited 4.9 s for a shard that was down. It was then cut off for 1.94 s, and the shard that had recalled it evicted it.

**Cause.** A holder reports every 100 ms at first, and from 4.5 s on only with its ordinary renewals. The shard allows for that gap, but for a wait on another shard only from 5.4 s on.
In between, up to 0.9 s of the patience had passed before a cut began.

**Fix.** The quick reports go on for 6.2 s. Nobody is waited for any longer than the patience.

**Test.** `sim: patience::healthy::a_holder_that_waits_for_another_shard_survives_a_short_cut_at_any_time`.

**Cost.** About 16 more renewals in a long wait.

**A sibling.** The client counted from the recall, and the shard from the start of the present obstacle. So a holder that had waited 8 s for the store, and then for a shard, was evicted for a cut of 1.6 s.
Now each new obstacle has its own 6.2 s of quick reports. The test is `so_does_one_that_has_waited_for_the_store_before`.

**Failed holders still go in time.** One that dies in such a wait is evicted within 2.3 s, or 3.2 s once its reports are rare: `a_holder_that_dies_while_it_waits_for_another_shard…`.
The next test has one that alone can't reach that shard when it is back.
