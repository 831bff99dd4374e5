# The watch on a long route ended before the answer could come

**Found by** a tester of the suite's steadiness, by reading, after one eviction of a mount that had suddenly become 1.4 s away. It was never reproduced: 0 of 106 runs, and 0 of 89 aimed onsets.

**Cause, suspected.** A server watches a connection for 2 s after a recall. Over such a route bytes come in bursts, so the last sighting may be at 0.6 s, and the holder's time is up at 2.8 s. TCP can take three round trips for one exchange.

**Fix.** Bytes that pass both ways over a long route keep the watch going, for up to 5.4 s after a recall. No holder gets more than the recall timeout by that.

**Test.** `route_watch::a_long_route_that_talks_is_watched_for_three_round_trips_after_an_urgent_message` stages the bursts. It does not show that this was the eviction's cause.
A second suspect is left: a slow route is ignored once a mount has not renewed for 4.5 s.

**Cost.** A distant holder that talks, but does not answer, may keep a reader for the whole recall timeout.
