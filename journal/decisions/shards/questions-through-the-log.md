# Questions go through the log

*Replaced by [a log of decisions](log-of-decisions.md).*

**Problem.** Our first design kept read rights and waiting requests in the leader's memory only, and made a new leader hold back
conflicting writes until readers had restated their rights or a lease had passed. The leader would then decide on applied state while
its own proposals were still in flight, reads would need Raft's read index with its known pitfalls, and one dead reader would stall
every new write right for a lease after each election.

**Options**, weighed on paper.

1. Soft read rights, a read index, and a hold-back after elections. A read costs a round trip among the servers, but no disk sync.
2. Every question is a command in the log, and the whole lock manager is part of the replicated state machine.

**Chosen: 2.** There is one code path and no race between deciding and committing. A follower makes the same decisions and skips
building the replies. Under load a question shares its disk sync with thousands of records. Lease renewals are not even written: they
are answered when the next entry commits, which proves that the leader still led.

**What it costs.** A cache miss on an idle cluster waits for a disk sync. Every replica keeps the readers of each inode, at four bytes
a reader: 4,000 workers that have each read the same 50,000 files would take 800 MB for each copy of the shards that hold them.
A bitmap would cut that thirtyfold. A shard whose disks are all full stops serving reads too.
