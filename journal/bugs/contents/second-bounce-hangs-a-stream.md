# A batch that bounced twice could hang its stream

**How it showed.** In the simulator, a client that had been cut off never got another right, and saved nothing more. Nothing was lost, and nobody was evicted.

**The cause.** At a bounce, the leader dropped all that waited in that session's [line for vetting](../../decisions/shards/vetting.md), since the client would send it again. But the client does so only at the first bounce of a batch.
Here a welcome had made it repeat the batch just before it heard of the bounce. When the repeat bounced too, the line held the new form and all after it.

**The fix.** A bounce drops nothing. What is stale in the line goes to the log and is ignored there, like a batch that was never in a line.
Having the client start again at every bounce would also do, but a batch that it sent meanwhile could then follow a gap, and be refused.

**The test.** `a_repeated_bounce_drops_nothing_that_the_client_has_sent_since_the_first`.

**What it cost.** After a bounce, each stale batch that needed vetting holds the line for one commit.
