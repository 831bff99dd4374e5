# A leader that no client reaches

**Problem.** Its peers heard it, so it stayed. Clients went back and forth between it and a follower for as long as the cut lasted, the leader
evicted them as silent, and `status`, which asks the servers, said healthy.

**Who notices.** The first version needed no new message: a follower counted the clients that greeted it a second time. That was wrong. A client
that is deaf, or whose packets are seconds late, greets again too. Where it was the only client, leadership went round and round, and two
scenarios of recalls failed because each new leader promised it a fresh timeout. Now the client decides: it says `Stranded` only to a server that has
just answered it, and only if the leader has been silent for over twice as long as that answer took.

**When to move.** When the stranded clients outnumber those that the leader has heard from within the last 1.5 s. "Any stranded client" would let two
clients with different cuts pull the leader to and fro. "No client served" would let one mount on the leader's own machine hold up thousands.
A tie stays. A leader whose log was slow a moment ago does not judge, since slowness strands clients too.

**When to move back.** Nobody talks to a server that leads nothing, so it can't learn that the network is mended. Trying again on a timer would stall the shard
at each try. Instead, before any handover for mere preference, the leader asks its clients to ping the heir, and goes ahead once nine in ten have reached
it. That needs no memory of who was unreachable, so it survives restarts and changes of leader, and it is what `status` reports. With the pings taken out, four of
the scenarios in `testing/sim/tests/scenarios/availability.rs` fail.

**Seen** in the simulator, with the cut in either direction or both, at ten moments in the beat of the leases: a listing that needs a recall takes 1.6 to 2.6 s from the
cut. Most of that is the client's patience with a silent leader.

Seed 2507 took over 5 s. A client that had just been through an outage still had a patience of 4 s, which only a renewal reset. A prompt welcome now does too.

**Left as it was.** A client in the minority is cut off like any other, and is evicted if somebody needs what it holds.
