# A log of decisions

**Problem.** [Every query went through the log](questions-through-the-log.md), and every replica worked out the grant for itself: whole or split,
how wide, what to read ahead. The constants of those heuristics were compiled in. A build with one of them changed would grant differently on replay,
find that a saved batch overstepped the rights that it had just made up, evict the session and drop the rest of its stream, without a word.
[That had happened once](../../bugs/testing/first-finds.md). It also made each heuristic a change of the log's format, and the next work on sharing is mostly heuristics.

**Options**, weighed on paper.

1. Keep the design, and log the policy's constants. That covers a changed number but not a changed rule.
2. Log the version of the policy, and keep every old version's code. It never gets simpler.
3. The leader decides, and logs the result. Applying checks it.

**Chosen: 3.** Its difficulty was our reason for the first design: the leader decides on the state that it has applied, while earlier entries
are still in flight. We could have had it keep a second, speculative state. Instead a decision is a proposal:

- An entry has recalls first, then commands, then decisions. A grant that conflicts with anything by the time it is applied is declined, by the same rule on every
  replica, and its waiter tries again. Safety rests on that check alone, so no heuristic can break it.
- The grant is sent when its entry has been applied, with the inode as that entry left it. Nothing can come between the two.
- A recall changes no right, so it goes out at once, before it is logged. Each leader has its own range of recall ids, since its last few may never reach the log.
- A glimpse needs no decision. It waits for any entry proposed after its query came, which shows that the leader still led.
- Waiters live only on the leader. Clients already repeated their queries after a reconnect.

**What we had overlooked.** Policy was not the only input outside the log. Applying also enforces limits: how many tombstones are kept, how many
names a session may hold, how long an orphan lives. Those are now in each leader's first entry. And a bug or a new rule can still make one replica refuse
what the leader confirmed, so each entry carries a digest of the leader's verdicts so far. A replica that disagrees stops, and the server's other shards go on.

**Evidence.** In three of four simulated worlds with several clients, every replica draws its own policy and limits at each start.
4,000 seeds lose nothing, and all replicas end with the same digest. A planted bug, in which a replica goes by its own limits, is caught.

**What the varied policies found.** A lookup of a directory's name asked for a right, only to save itself later queries, and queued for it behind writers
that each held the name for 2 s during an outage of the store (seed 2479). A lookup that has queued for half a second now settles for a glimpse.
A world with one client keeps the usual policy. The oracle demands a directory's true mtime there, and a client that holds only some of its names can't know that.

**Messages** did not change: all 15 [transcripts](../testing/transcripts.md) are the same, but for the numbers of recalls after an election.
A query that needs a recall costs two commits as before, one for the acknowledgement and one for the grant, though the first used to be for the query.

**Speed**, against c8da5ff, in turn, three runs each on an idle 32-core machine. With 4,000 writers in one directory, the servers' CPU for a change fell from 18 to 9.6 µs, and the
rate rose from 557,000 to 587,000 a second. The farm fell to 0.86 (2.04 to 2.24 million against 2.36 to 2.49). A later series, once the client [woke its calls one by one](../rights/client-parts.md), gave 0.94.
Both series include the work on the promises, and we did not find out which change costs what.
