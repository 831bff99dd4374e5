# W4: an acknowledgement passed a batch that then bounced

**How it showed.** `ENOENT` for a file that another mount had made eight seconds before; or that mount gave the name up, and was evicted for overstepping when its batch arrived.

**The cause.** Narrowing saw that no batch which was not ready used the name, and noted that the recall had to follow no batch at all. The acknowledgement goes at the next turn.
If a bounce came first, the batch with the name was not ready any more, and the acknowledgement went ahead of it.

**The fix.** Narrowing notes what it has really shown: that nothing after the last ready batch uses the right. That holds for a flush, a range of names and a file. After a bounce the recall waits again, and narrowing has another try.
Every other handback is made and sealed behind the batches that are ready at that moment, which a bounce does not undo.

**Tests.** `sim: small_writes::a_flush_is_not_acknowledged_ahead…` and `a_name_is_not_given_up_ahead…`.

**The judges.** The simulator could not show it: its timers fired before any further packet, while a driver reads all that has come first. It now has `set_timer_lag`, and with that the oracle fails both scenarios without the fix.
Random seeds would also need a bounce to be the very next reply after a recall that is narrowed, so it takes the aimed scenarios.

**What it cost.** Nothing.
