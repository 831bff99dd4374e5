# A dead server loses its vote

**Problem.** By [the start-up rule](start-up-rule.md) a replica that restarts must hear from both of its peers. With one server dead, the restart
of a second stopped every shard until an operator "accepted data loss", although nothing was lost.

**Options.**

1. Stop waiting for a silent peer after a while. That is plain Raft again: the silent one may be the only server that holds what an old disk
   has forgotten. It is built, as the planted bug `ForgetSilentVoter`, and the simulator shows saved batches vanishing.
2. Remove the dead voter from the group. It would then discard its data when it returns, and fetch all of it again.
3. Demote it to a learner, through the log. In a group of two every quorum includes both, so the start-up rule itself asks only for the other.
   The placement still names the dead server, so the steps that move a shard promote it again once it has caught up.

**Choice: 3,** after 15 s without any message. Followers probe each other every 2 s, so a change of leader does not restart that count.

**What an old disk can do to it.**

- *It remembers three voters.* The other survivor tells it of the demotion. If that one is silent too, it waits, as before.
- *It remembers two, and the third has rejoined since.* Both had to store the promotion, so the other tells it, and it waits for the third.
- *Both survivors restart.* Neither can vouch for its disk. With both disks intact they wait 3 s for the learner and then go on. If either disk
  is blank or damaged they wait for the learner without end, as before.
- *The dead server returns just as it is being demoted.* It could commit that entry together with the leader, and if the leader then lost its disk,
  the only copy would be on a server that can't be elected. So a voter that is being demoted is sent no entries.
- *It is being promoted again.* I had thought this case covered: a leader of fewer than three voters synced a promotion before sending it. That survives the leader's crash, but
  not the loss of its disk. The learner then has the best log and doesn't know that it may be elected, and the shard waits for good, though it loses nothing. Two of 1,500 seeds
  of the slow chaos test (354 and 398) found it. Now the learner, too, is sent no entries until its promotion is committed, and the older rule is gone.
  Seed 1464 then found the same wait by way of a second learner that held the promotion. A proposed voter's log now counts only if it holds that proposal itself.
  After that, 4,000 seeds of each chaos test passed.

Taking out the 3 s, the rule on bad disks, or either rule on withholding entries fails one test in `crates/replica/tests/protocol/absence.rs`.

**What it costs.** Two things are worse than before, and no rule can tell them from the cases that we want to survive.

- *Both* survivors are restored from copies made while the third had no vote, and the third, which has rejoined and holds more, is silent
  just then. They go on from the old copies. From inside, that is a power cut beside a dead server.
- A server that was only cut off for over 15 s can't stand in for a second that fails before it has been promoted again.
