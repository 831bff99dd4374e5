# An entry that took a second to reach the followers caused elections without end

Found while testing the core.

**How it showed.** With 10 Mbit/s between the servers, a mount made 1,500 long symbolic links. Its `syncfs` did not return, and there were 242 elections in a minute.

**The cause.** Heartbeats wait behind entries on one link. The followers heard nothing for 0.8 s and elected a leader without the entry, which was then sent the same batch.
The simulator's links between servers have a delay, but no rate.

**The fix.** A server notices when messages from a peer were on their way in for most of 200 ms. That counts as hearing from the peer, and a follower tells its leader so (`replica/src/congestion.rs`).
It does so only if another server's link has been slow too in the last minute, so that a leader whose own link is the trouble is still replaced. And it excuses 30 s of silence at most, since the bytes may be another shard's.

Smaller batches would only lower the rate at which it happens. With a link for heartbeats alone, each reply could have Raft send the entry again while it probes a follower. Neither was built.

**The tests.** `a_batch_that_takes_seconds_to_reach_the_followers_is_saved`, `a_leader_stays_while_its_entries_are_arriving…` and `it_goes_if_only_its_own_links_are_slow…`.

**The cost.** A new message between servers. Slow links still bring an election or two at first, and calls wait for what is ahead of them on the link.
While links are slow, a leader that hangs on a server that goes on sending is replaced after up to 30 s.
