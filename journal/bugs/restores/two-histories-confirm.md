# Two histories both confirmed changes

**Found by** earlier testers of overrides, and left as a known issue, since every cure narrows what works without the store.

**How it showed.** `override --stopped` named servers that still ran, and could not read the store, or were suspended. Both sides confirmed changes, and one side's were given up.

**Cause.** A side stopped only when a reading showed it the other. With no reading, it went on for ever.

**Fix.** A *store lease* (`replica/src/store_lease.rs`). A leader applies entries, and so confirms and renews, only within five minutes of beginning a whole reading that showed no later override. Replicas go by the boot clock.
An override whose stopped servers are as many as a majority outwaits that, and a tenth for clocks. The marks say that it must, so the wait survives elections and restarts.

- The marks also keep the longest lease that any server has had. The override goes by that, and no leader goes by more than its reading showed, so lowering and raising are both safe.
- A reading in which an object gave an error renews nothing: that one may show the rival.
- A leader whose lease has lapsed hands over to a voter that has one. Otherwise it stays, and its lease clock stands still, so nobody is evicted.

**What failed.** Handing over to whoever last reported a lease: in an outage all lapse together, and the successor could not even begin to lead. Now the last tenth does not count.
We meant to drop the short wait for a reading after a freeze. But servers that were started elsewhere from their disks outwait nothing, so it stays, as part of the lease.

**Not chosen.** Letting the recorded lease fall again once the old one has run out. Servers with different settings would write over each other, and one could miss the other's.

**Tests.** `an_override_outwaits_the_store_lease_of_a_running_majority_that_has_lost_the_store`, which keeps the default, and the four after it; `overrides_that_falsely_name_each_other_as_stopped_give_one_leader_without_the_store`;
`a_lapse_of_the_store_lease_loses_nothing_and_evicts_nobody`; `calls_wait_once_the_store_lease_has_lapsed_and_go_on_with_nobody_evicted`.

**Cost.** After five minutes without the store, lookups and small syncs wait too. So they do once every server has restarted during an outage, and five minutes after a mark has become unreadable. Such an override takes 5 min 46 s, not 16 s. Marks have two more fields.

**What is left.** A pause that stops every clock, as of a virtual machine whose boot clock is not moved on, keeps the lease. That majority confirms until its next reading, within 10 s, or without the store for the rest of its lease. Only a write to the store for each commit would close that.
