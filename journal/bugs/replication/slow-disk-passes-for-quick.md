# A slow disk passed for a quick one every ten seconds

Found by the simulator.

**How it showed.** In mount seed 131437775 at 8729fed, all disks took about 2 s to sync, and a `statfs` got no answer for 90 s. The shard had five leaders in that time. Each served for 2 to 9 s, and handed over.

**Cause.** A replica reports its slowest sync of the last 10 s, but remembered only that one. When it had aged out, the slow ones since were forgotten with it. So until its next write ended, the disk seemed to take no time at all.
That was reason enough for a leader to hand over, because its own disk had stalled or because the other server was preferred.

**Fix.** It keeps each sync of the last 10 s that no later one has outdone (`replica/src/writes.rs`).

**Test.** `sim: availability::a_leader_among_disks_that_all_take_two_seconds_to_sync_keeps_the_lead`. Before, the leader changed within two minutes in 11 of its 20 runs. The seed passes too.

**Why so rare.** The seeds ask only that the shard serves within 90 s, and few had so many handovers in a row. The test objects to any.

**Cost.** A slow disk now counts as slow for the whole 10 s, as was meant.
