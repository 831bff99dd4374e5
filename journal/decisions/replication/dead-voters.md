# A dead server loses its vote

**Problem.** By [the start-up rule](../restores/start-up-rule.md) a replica that restarts must hear from both of its peers. With one server dead, the restart
of a second stopped every shard until an operator "accepted data loss", although nothing was lost.

**Options.**

1. Stop waiting for a silent peer after a while. That is plain Raft again: the silent one may be the only server that holds what an old disk
   has forgotten. It is built, as the planted bug `ForgetSilentVoter`, and the simulator shows saved batches vanishing.
2. Remove the dead voter from the group. It would then discard its data when it returns, and fetch all of it again.
3. Demote it to a learner, through the log. In a group of two every quorum includes both, so the start-up rule itself asks only for the other.
   The placement still names the dead server, so the steps that move a shard promote it again once it has caught up.

**Choice: 3,** after 15 s without any message. Followers probe each other every 2 s, so a change of leader does not restart that count. With more replicas, [a quorum stays most of them](../../bugs/restores/overrides-give-two-leaders.md).

**What an old disk can do to it.**

- *It remembers three voters.* The other survivor tells it of the demotion. If that one is silent too, it waits, as before.
- *It remembers two, and the third has rejoined since.* Both had to store the promotion, so the other tells it, and it waits for the third.
- *Both survivors restart.* Neither can vouch for its disk, so they wait for the learner: see below.
- *The dead server returns just as it is being demoted.* It could commit that entry together with the leader, and if the leader then lost its disk,
  the only copy would be on a server that can't be elected. So a voter that is being demoted is sent no entries.
- *It is being promoted again.* I had thought this case covered: a leader of fewer than three voters synced a promotion before sending it. That survives the leader's crash, but
  not the loss of its disk. The learner then has the best log and doesn't know that it may be elected, and the shard waits for good, though it loses nothing. Two of 1,500 seeds
  of the slow chaos test (354 and 398) found it. Now the learner, too, is sent no entries until its promotion is committed, and the older rule is gone.
  Seed 1464 then found the same wait by way of a second learner that held the promotion. A proposed voter's log now counts only if it holds that proposal itself.
  After that, 4,000 seeds of each chaos test passed.

Taking out either rule on withholding entries fails one test in `crates/replica/tests/protocol/absence.rs`.

## When both survivors restart

At first they waited 3 s for the learner and then went on, unless a disk was blank or damaged. I knew what that risked, and wrote it down as a cost: from inside,
two old copies beside a silent server look just like a power cut beside a dead one. Then it was done on real processes. Both were restored from backups made while the third had no vote;
the third had rejoined, held a saved file, and was paused. They went on without the file and reused its inode number, and `status` advised starting the third on a blank disk.

No rule can tell the two cases apart, so the only choice is which to get wrong. Waiting costs an operator's override after a double failure. Going on breaks two promises in silence. Now they wait.
That also made the rule shorter, with no timer and no case for bad disks: **unless current voters include someone from every majority, hear from every server that votes or is meant to.**

| Neighbouring case | What happens |
|---|---|
| Restored in turn, the third having rejoined | The second tells the first of the promotion, which writes it down and tells it back. Both wait |
| Restored in turn, the second before the first has caught up | This was a second hole. The first lowered its floor to the second's new report, thereby became current, and vouched for it. Now a floor falls only on reports that satisfy the rule |
| One disk from before the demotion, one from after | They go by the later membership, and wait |
| Backups from the start of a move, with five servers | A third hole, even with three voters: the leaver had been cut off, and the only good disk was the newcomer's. Hence the *placement*, and not just the learners of a shard that is short of voters |
| The learner answers, was never promoted, and knows of a commit that both have lost | The shard waits and says that no voter holds that entry |
| An override passes the third over | It stands aside. `status` says to keep its disk, and a replica that has missed an override no longer discards its data when the shard moves away |

The simulator's drill `restore_both_voters` does this under load, with any number of servers and shards. The planted bug `ForgetLearner` is the old rule without its 3 s.

**What it costs.**

- With one server dead, a power cut on the other two needs that server, or an override. So does one during a move to a server that has not been started.
- If every server that the restored disks name is out of date, nobody is left to object: all three were restored, or two were, from before a whole move that the third slept through.
  A running server that knows better says so, but it is not waited for. Waiting for the whole cluster would close that for the second case, and would make one dead server stop every shard after a power cut.
- A server that was only cut off for over 15 s can't stand in for a second that fails before it has been promoted again, unless [an operator says so](../../bugs/replication/two-of-three-never-serve.md).
