# One client's flood keeps a dead holder for good

**How it showed.** On three real servers with a recall timeout of 1 s, one client ignored its credit and sent batches of 2,000 bytes as fast as it could.
Another asked for a right whose holder was silent. That holder was still there when each of five runs was ended, after 40 to 120 s.

**The cause.** The lease clock stood still while the leader's intake was full, since a live client's renewal might be lying unread. A flood keeps it full.
The shard answered no `Ping` either, so other shards excused every holder that said it waited for this one.

**The fix.** That rule is gone. The clock's [laps](../shards/overloaded-server-evicts.md) count the wait in the intake and ahead of it, so a full one slows the clock and does not stop it.
In four runs of the same kind the holder went after 1.4 to 2.5 s.

**Test.** `shard: queueing::a_client_that_never_stops_flooding_the_log_does_not_keep_a_dead_holder`.

**What it cost.** Behind a full intake a holder has five passes through the queues or more, where it had no limit. A flood still slows the clock for all.
