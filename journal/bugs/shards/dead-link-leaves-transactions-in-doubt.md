# H5: one dead link between two servers left transactions in doubt

**How it showed.** Every shard served, but a listing waited for as long as the link between two leaders was down. With no death at all, decisions piled up unconfirmed until commits were refused, and healthy mounts were evicted.

**The cause.** A note went to every server, and those that did not lead its shard dropped it.

**The fix.** They pass it on to the leader that they know of, once. That covers pings too, so a dead link no longer excuses a holder as if the other shard were down. A leader logs only the first copy in each tick.

**Test.** `sim: transactions::a_dead_link_between_two_leaders_leaves_no_transaction_in_doubt`. The oracle takes any cut between servers for an outage, and so excused the wait.

**What it cost.** With three servers a note takes three or four frames in place of two. A new protocol.

**With over three servers,** found by reading, two hops were too few if each leader reached only its own followers. Now a spare that has not heard from a leader for 1.25 s also passes that shard's notes to a follower that it does hear.
A note counts its hops, so none circles. To have every server pass every note to every other would cost the square of their number all the time. Test: `leaders_that_no_one_server_links_…`.
