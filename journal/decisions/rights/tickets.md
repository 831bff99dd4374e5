# Tickets: an early grant for a client that holds no name

**Problem.** An [early grant](early-grants.md) went only to a session that already wrote another name in that directory. A client gives its names back at each sync, and after 2 idle seconds. So with trees of 5,000 files half of all grants went through the log, and a third did in a farm on sixteen servers with 10,000. Each waited for its own commit and for a verdict, 13 ms more on one machine and 45 ms on those servers, and most took an entry of their own.

## Options

| Option | |
|---|---|
| The client keeps its last name for 60 s | Tried in a study: with large trees, logged grants fell from 25% to 10%, and with small ones from 50% to 43%, since a sync must give the name back. It also hides a directory's true times for 60 s, where 20 are promised |
| An anchor is enough | A sync gives that back too, and it does not keep out a reader of the whole |
| Anybody may have one, and a new leader asks every session | Shard 0 has 20,000, and any that had just died would hold up every shared directory |
| Applying a release leaves a ticket | It needs no command. But the rule for who gets one would be fixed in the log's format, and every follower would pay at each release |
| **The leader logs a ticket** | Chosen. It is policy, it rides with an entry that has other business, and it is renewed at most every 15 s |

A ticket is given only where eight others write. So a few mounts that share a directory behave exactly as before.

## Why it is safe

The name that a writer holds did two things: it kept out every right on the whole directory, and it told the next leader whom to ask. A ticket does only the second, so the leader must do the first from memory.

- **No early grant while the whole is being granted.** The leader counts such decisions until they are applied. In the other order, the early grant is ahead in the log, and the decision is declined.
- **Whatever needs all writers waits** until the grants on tickets in that directory are applied: a listing, an `fsync`, an exact `stat`, a move. Later writers queue behind it. A plain `stat` need not wait, since both its grant and its uncached answer follow an entry that was proposed after it came.
- **A new leader's first entry makes each holder unheard.** That stands in the way of every free name, as an unheard writer does, and of the whole too. It lasts through further elections and past the ticket's end, until the holder acknowledges any recall of the new leader or is given a logged grant. The leader sends it one with its welcome, which has no deadline ([why](../../bugs/rights/ticket-holder-stays-unheard.md)). Meanwhile the directory counts as changing, and a `stat` that would show true times waits for a roll call first, as does whatever else needs the whole ([why one for all](../../bugs/rights/each-stat-recalls-every-ticket.md)).
- **Expiry goes by the log's clock.** A leader uses a ticket only before its expiry, and no entry that it has proposed has a later time. The next leader takes the tickets that are valid at the time of the last entry *before* its own first, so a long election drops none.
- **A holder that misses a renewal is logged as away,** as a writer is, and no leader waits for it.
- **The client is unchanged.** It already took an early grant unless it was releasing something there, and restated all of them.

Tickets are a new command and two new items of a checkpoint, so they wait for format 11.

**A mistake that the simulator caught,** in 4 of 1,500 seeds. The second rule was missing. A listing flushed the one writer that the state showed, and lacked the file of a newcomer whose grant was not logged yet. We had reasoned that an uncached answer follows a later entry, and forgot that whom to flush is decided before that.

## What it costs

A mount that has made a name in a crowded directory in the last minute, and falls silent just around an election, holds up free names there for one patience, and is evicted. So does a flush for another's sync, where it would have cost only the mount's read rights. Before, that held for a mount that had done so in the last 2 to 20 s, and had not synced since. If no writer is left, a `stat` of that directory waits for it too.

We weighed a gentler rule: take only the ticket, and evict the mount if it later restates a grant. Others would then read past a returned create while its session still lived, which nothing else in the system does. It was not built.

## What it gained

`scripts/bench-names DEPUTY small --seconds 20`, in turn on 32 idle cores, in one build with a switch. Early grants [passed the verdict](../shards/grants-that-pass-the-verdict.md) in both. The host withheld cores in the first run of each.

| | Without | With |
|---|---|---|
| Logged grants, of all | 50%; 50%; 50% | **4.4%; 4.4%; 4.4%** |
| A shared name, median of the whole run, ms | 20.7; 17.7; 16.6 | **11.9; 10.8; 10.6** |
| Its mean | 24.6; 21.2; 20.3 | 17.7; 16.2; 16.0 |
| Entries applied on all replicas, for a change | 0.075; 0.076; 0.075 | 0.051; 0.052; 0.052 |
| Segments for a change | 0.396; 0.393; 0.393 | 0.367; 0.367; 0.369 |
| Servers, µs for a change | 46.9; 45.1; 44.2 | 42.6; 40.3; 40.3 |

**Tests.** The simulator's `tickets.rs`. Three quarters of the seeds give a ticket beside one other writer, and a third of all let it expire in a second. A scenario catches the planted bug `IgnoreTickets`, but **none of 1,200 seeds does.** A test that the seeds catch it passed at first, probably only through the mistake above, and was removed. So the rules for a new leader rest on the scenarios and on a tester.
