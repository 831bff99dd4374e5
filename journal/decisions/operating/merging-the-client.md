# Merging the client of 73338cdf

**Problem.** The released client and that of 73338cdf had both changed the same 40 files, and had solved four problems in two ways.

| Problem | Kept | Dropped |
|---|---|---|
| A mount that lacks the store | The leader's tests, repeats and relay. Tokens rest on them | Offers to any server, on a second connection |
| Purges | A wait that ends unless the purge advances | A wait without a bound |
| Times beside local files | Precise stamps | Stamps of the kernel's tick, which two writes could share |
| A restore under a live mount | The shard disowns it | Comparing the dates of eras |

**The price.** With the dropped relay three scenarios passed that are expected failures again. A sync that nobody else waits for gets no relay.

**A structured merge tool** halved the conflicts, but mixed up variables in and beside them. A plain three-way merge, read against both parents, was safer.

**Eras.** A name is a hash, so it has no order. Caches go by the first shard's. We kept their suspension while only another shard serves:
a mount that never met that shard is not disowned by it.

**Two drivers** can't share one `Packs`, since a relayed part must go through the session that owns the pack. Each gets a sibling.

## What the tests found
- **Dormant spares broke the detour of notes.** A spare ticked sixteen times more seldom, so it took 20 s to notice that it no longer heard
  the leader. Now it asks the leader at each of its ticks, and wakes if one goes unanswered. We first blamed the new routes of notes, which were sound.
- **The simulator had never named an era,** since its servers had no start date. So it could not have seen the clash between names and advances. They have one now.
- **The spread of job directories** was judged on real processes, though a move gives way after half a second. Now the simulator judges the parent's shard,
  and real processes only where the moved ones went.
- **A handover for a holder that had already arrived** (seed 2038). A holder whose round trips took 3.5 s greeted a new leader 3.7 s after it was asked.
  Its earlier complaints came later still, so the leader handed over for its sake, just before its time was up, and the successor gave it more.
  Now a leader stays for a patience and a half after such a hello. One patience was too short: the verdict needs a witness too.
  The reader still waits 6 s there, which is the known miss of a far holder and an election.
