# The lead was handed back before a far holder had found it, and that was evicted

Found by checking a record against the promises.

**How it showed.** A mount is steadily 1.3 to 1.5 s away. Its leader is killed, and started again within a second, while another mount lists its directory. It was evicted and lost its unsaved work in 15 tries of 16.

**Cause.** A leader goes back to the preferred server only when its clients have pinged that one. But it asked only those that had found it, which a far one had not yet.
That one then needed TCP, TLS and a hello to the server that had just started: three round trips from the kill, or up to 4.5 s. It has 3.7 s.

The simulator's connections are made at once, so it saw nothing. The new tests stand in for a handshake with a cut; its random runs still have none.

**Fix.**

- For 5 s after an election, preference is no reason to transfer while a session is absent (`replica/src/leadership.rs`). Nobody gets more time from that.
- A sibling: one client in ten could be left behind at once, and that might be the far one. Now the stragglers get their 3 s first (`shard/src/leader/reach.rs`).
- A holder's hello counts as a sign of life if it reached the server within a second before that led (`shard/src/leader/seekers.rs`). Without this, the first change failed `a_distant_holder_that_has_reached_one_leader…`, whose holder had reached a leader only thanks to the quick hand-back.
  It also cures the script of [the eviction when two leaders stall](../testing/the-check-fails-on-a-starved-machine.md).

**Tried first:** to wait after every change of leader. Then the simulator's handovers, 3 s apart, no longer outran a recall, and its search for the planted `RestartRecallTimeout` found nothing in five minutes.

**Tests.** In `sim: patience::healthy`, and each fails without the fix: `a_distant_holder_keeps_its_work_if_its_leader_restarts_at_once`, `so_it_does_among_many_near_ones…` and `a_dead_holder_costs_no_more_if_its_leader_comes_back`.
With real processes, the first case evicted nobody in 6 tries, at 1.4 and 1.5 s, nor in 21 with earlier forms of the fix. Without it, it did in 3 of 3.

**Cost.** Beside a dead or far mount, the lead goes back up to 5 s after an election, and not 1 s. Among ten clients or more, one that can't reach the successor delays a transfer by 3 s.
A reader that meets a dead holder just as the lead goes back can wait 3.9 s in place of 2.3. At worst, a dead holder costs a reader no more. But the reader now waits for the live one: 4.5 to 4.7 s if that is 1.4 s away. At 1.5 s, with a restart after 0.1 s, it was 7.6 to 7.8 s, which breaks promise 3 as other waits beside far mounts do. Probably the lead went back in mid-recall; that was not traced.
The eviction had ended the wait after 3.9 s.
