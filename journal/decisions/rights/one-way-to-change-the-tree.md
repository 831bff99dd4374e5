# One way to change the tree

**Problem.** Our first design had two ways to make a change: locally under a right, or synchronously on
the server, with results kept until the client confirms them. Many of the traps that we collected from CephFS, Lustre and NFS
come from those two paths meeting: a synchronous request that overtakes a delegated one, waits behind its own
grant, or runs twice.

**Options.** These were weighed on paper, before there was anything to measure.

1. Two paths, as designed. A create of a random name in a shared directory is one round trip. Cross-shard changes need a
   transaction manager on the servers, which takes rights from clients in a global order.
2. One path. The client does everything; a shared directory only makes the right smaller. A random name costs one round trip
   for the right on that name, and the create, writes and unlink are then local. That is the same count as in 1. A cross-shard
   change is made by a client that already holds every right, so it cannot be refused and never waits for a third party.

**Chosen: 2.** A shard never executes a request. It grants rights and verifies records. There is no table of results, because
a question can simply be asked again.

**What it costs.**
- A single name that many clients fight over (a lock file, a shared log) moves from client to client, at two round trips and two
  commits a move, where a server could have served a batch of them in one. The queue is fair, so nobody starves.
- A mount sees a lookup before every create. To keep that to one round trip, a client that has lately made names in a directory
  says so in the lookup, and gets the right to write the name if it is absent and free.
- `--sync` cannot be "the server does it". It is write-through: each change is saved before it is answered, but lookups are
  still cached under rights. That makes it a faster baseline than a plain synchronous protocol, so ratios against it understate
  what delegation gains.

**A wrong first idea.** Questions were going to travel in the stream, so that an answer would reflect everything the client had
done. But a batch waits for its pack, so a lookup would have waited for an unrelated upload, or for a stalled store. Questions now
overtake the stream, and one rule makes that safe: a client ignores any grant that overlaps a release which it has not seen saved.
