# P10: a dead holder and several elections keep a reader waiting (open)

**How it shows.** A holder is dead, and three leaders in turn are paused for 2 s. A listing waits 6.5 to 7.8 s, though two servers are up throughout. Its answer is right.

**The cause.** Each election takes about a second, and each new leader gives clients 1.5 s to find it, and then what was left of the patience. A leader that lasts less than that gives no verdict.

**Why it stays.** A leader can't tell a dead holder from a live one that has not found it yet, since neither has been heard by any leader. Counting the elections against the holder would evict live mounts, and lose their work, whenever leaders change quickly.
In `a_distant_holder_that_has_reached_one_leader…` and `a_far_holder_and_a_run_of_leaders…` such leaders hear nothing of a live holder, and it keeps its work.

No rule could be on time. The holder is owed 2.2 s in which some leader can hear it, and the three elections alone take about 3 s in which none can. That is over 5 s even if nobody were given time to find a leader.
The elections can't be shorter, since a paused leader shows only by its silence.

Two more have the same cause, that time in which a live holder could not answer is given back:

- A spell in which no client is heard gives a dead holder 2 s and its whole patience again.
- Each handover gives a new patience to a holder that talks but lacks the store, for up to two timeouts.

[Handing the lead back later](lead-handed-back-too-soon.md) does not cure it, since each leader is paused before its verdict. With that, the case took 6.6 and 6.8 s.

**Tests.** In `sim: patience::misses`, all expected to fail: `a_dead_holder_and_three_elections…`, `a_dead_holder_and_a_blackout…` and `a_holder_without_the_store_and_three_handovers…`.
Each first checks that the wait is no longer than is known, and audits the cluster.
