# Long searches for leaders share one rate

**Problem.** A client greeted a server every 0.2 s for each shard without a leader, and every 0.3 s for each with a slow one. After all servers have restarted under 4,000 sessions and 56 shards,
that is 1.1 million hellos a second by count, at servers that are replaying logs and holding elections.

| Option | |
|---|---|
| Double the wait after five for one named leader | It [put off the repeat of a lost hello](failures-under-load.md#the-storm-after-a-cold-start), and misses the larger part: the search while nobody leads |
| Let every search back off | A lone search is no load, and twelve dead servers in a row would take ten seconds to pass. A holder has less |
| Greet a server once for all its shards | It would gain most, but needs a new message, and state on servers that do not lead |
| **A client's searches that have lasted 2.5 s share 50 hellos a second, and pause only at servers that run** | Chosen. Nothing changes for up to ten searches, or in an ordinary election. Each shard that is found speeds the rest up |

**Gain.** With 56 shards and no leader, a shard gets 10 hellos in 8 s where it got 40. With a slow leader it gets under half. Those are counts from the tests in `leader_search.rs`.

**Cost.** A client that seeks 40 shards or more finds the first of them up to 0.6 s later, and as much again for each running server on its way that knows no leader.
The pause ends at 0.8 s, since a follower forgets a stranded client after a second.
