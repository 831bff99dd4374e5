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

## A listing that waited 17 s

With two of three mounts cut off from one server, a listing once waited 17 s. Two is a majority, so leadership should have moved.

**Wrong guess:** a timer, in the dialer or in the count of stranded clients. With all three mounts using the shard, 24 trials on real processes at cac6971 took 1.1 to 2.8 s,
with the cut in either direction or both.

**The cause** is that the majority is counted for each shard, and a mount has a session only with the shards that it has used. If one of the two has none there, it says nothing.
That leaves one stranded mount against one that is served, and a tie stayed. The wait then lasts as long as the cut. We made six directories over three shards, filled them from the third mount,
cut the other two off from one server for 25 s, and listed the directories from one of them. A listing took 23.5 s with server 0 cut, and 25.0 s with server 1. We have no record of the
original run, so this is the one cause that we found, and not proof that it was that run's.

**The rule now** compares servers, and not only clients: move if the server where the stranded clients are would serve more of them, counting out those of the leader's own that
fail to ping it. Each move serves more clients than before, so two cuts can't pull the leader to and fro. A majority still moves it without waiting for pings.

It takes more than a tenth of the shard's clients, which is the share that keeps leadership from moving back. "Any stranded client" would send it away and back every few seconds,
and would make one worker's bad cable a handover for 4,000. **So a mount among nine or more others that reach the leader is still cut off** like any other, and is evicted if somebody needs what it writes.
