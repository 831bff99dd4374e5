# A mount could exit before it had recorded its last loss

**Found by** the test suite: `down_stops_everything_and_fails…` failed in 5 runs of 30 on busy cores, and so `down` had succeeded over lost work.

**Cause.** Leaving waited until the core had ended its sessions, but not until the driver's thread had passed on the notice of what that lost.

**Fix.** It waits for that too. It was first made in 73338cdf, where none of 60 runs then failed. No test stages the race.
