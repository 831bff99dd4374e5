# Clones served beside originals that could not answer

A clone asks whether its original runs by deleting one of that server's beacons, and outwaits the store lease if none is put back. That assumed that an original which gives no answer also renews no lease.
Three cases broke the assumption. Each lets two histories confirm changes at once, and those of the originals are then lost. All need an operator to have started copies on the live store, with disks as new as its marks.

| Case | How it was found | Cure |
|---|---|---|
| The original can read the store, but not write to it. Its readings went on renewing the lease | By reading. The simulator's episode `Clones` then failed in 89 of 1,000 seeds | A server that has had its beacons, and whose last look has failed, takes no reading for whole |
| The original is cut off just before the look that would have seen the question. It has renewed its lease up to 5 s after that was asked | By reading. With a lease of 20 s the overlap is up to 3 s. With 45 s it needs clocks that drift | The clone waits for one more interval between looks: 55 s, not 50 |
| Only some originals are cut off. One answers, and leads the silent ones, which need no lease to follow. But the clones of the silent ones are a majority, and started cold with the third clone's report | By reading. Without the cure, the simulator finds it | A replica whose server's twin has answered says so in its reports, and no member starts cold beside it |

With the cures, none of 1,000 seeds fails.

**A fourth case: writes that hang.** The first cure acted only once a look had failed, and a write that hangs fails after a minute. Idle originals went on reading the store meanwhile, so they renewed their leases for up to 65 s after the question.
That was found by reading, and the episode `ClonesOfHungServers` then failed in 36 of 40 seeds. A server now stops renewing as soon as it sees that a beacon is missing, until it has replaced that. None of the 40 fails. A slow store costs nothing, unless a twin has asked.

**What they cost.** A cold start after a reboot takes 5 s longer. After an outage of the store, the lease is renewed up to half a second later, when the next look has succeeded.

**Options that were dropped.**

- Ending the lease a fixed time after the last look that succeeded. It also covers a look that hangs while readings work. But a store whose listings take seconds would then stop a healthy cluster.
- Having every cold start wait until no member's twin *may* run. It would close the late clone below, if a member without the store counted too. But one rebooted server would then hold up two that have restarted in place, and one without the store would hold up all.

**A fifth case: a late clone.** If the clone whose original can answer started after the others had finished waiting, they went on with its first report, before it had had an answer (`clones_wait_for_a_late_one…`).
A server that has outwaited a twin now starts cold only beside members that have made sure of having none, or have reported for 15 s. Both objections to the dropped option fall away: servers that have restarted in place wait for nobody, and a member without the store holds the others up for 15 s at most.
After a reboot of all, it costs nothing unless one starts over 40 s after the rest.

**A sixth case: a clone that lacks the store** can't ask its original, and said nothing in those 15 s. The episode `LateCloneWithoutStore` failed in 16 of 20 seeds.
No wait of a fixed length can be right, so the timer is gone. A server that has outwaited a twin starts cold only beside members that have made sure of having none, or that running servers have vouched for. The test is `so_do_clones_beside_one_that_lacks_the_store`.

A copy is never sure, so among clones this rule covers the third case's too. The simulator's guard `PeersTwins` therefore removes both, and `start_up_rule::tests::nobody_starts_cold_beside_a_copy…` tests each alone.

It costs this: after a reboot, a member that can't reach the store holds up the shard's cold start until it can, or until an override. A member that is down has always done so.

**What is left.** A store that takes no empty object has no beacons of a server that has rebooted meanwhile, so its clone asks nobody. These cures were weighed, and none was built:

| Cure | Why not |
|---|---|
| Keep the old boot's beacon until a new one is written | The clone would ask and wait, but the original can't answer. It would have to stop at each question, and its own next boot asks one |
| Renew no lease without beacons | A cluster whose store is full could not start after a power cut, and it must serve before anything can be removed |
