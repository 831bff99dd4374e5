# The rules about old disks and stores are a core

**The problem.** Marks, stamps, twins and vouching guard against the loss of saved data, and ran only on sleeping threads and the real clock. The simulator had a stand-in of 30 lines, which knew of marks alone.
Their tests on real processes take up to a minute each, and try one order of events.

**Options.**

| Option | Verdict |
|---|---|
| A state machine, with an event for each answer of the store | Not built. One exchange makes up to a dozen calls that depend on each other. Each would become a state, and the move was to change no behaviour |
| Tasks that ask a host, as `filesystem` does | Chosen. The rules keep their text, with `.await` added. The real host blocks in each call, so servers keep their threads |
| The real store under the simulator | Not built. It needs Tokio and files. So names, listings, signatures and lineages are still tested only in the store's own tests, and the simulator has a model of their contract |

**In the simulator.** Every server of a world runs the rules, with stamps on its disk, and hears no peer until they let it. Odd seeds still write no marks of progress, so that the start-up rule is judged without them.
A world's oracle knows one history, and would take any restore of the store for a loss. So copies meet in a smaller farm: real replicas and rules around a ledger, with one, three or five servers.
A thousand seeds of three episodes take about 75 s of one core.

**Each guard is needed.** The test removes each of 18 guards, and looks for a seed that fails without it and passes with it. Seventeen break Saved, Fresh, Unique or Loud.
Without the search for a claimed stamp, the seeds show a shard that never serves again: the disk from the lost time tells the others of entries that they lack.

**What it showed.**

- [Three ways for clones to serve beside their originals](../../bugs/restores/clones-serve-beside-their-originals.md).
- If all servers stop within a moment of an era's first entry, a peer's disk may not say that this was committed. It then can't vouch for a server that lacks the store, and the cold start waits until that server has it. That is the cautious answer, and was left.
- The fall back to an earlier stamp, and the refusal of a disk without stamps, held in every seed.
- `a_holder_that_alone_lacks_a_slow_store…` had passed by luck. Its reader waited over 5 s in 5 of 20 phases, and in none of 20 once each write took the 2 s that the test names, and not anything up to 4 s. It now runs those 20. The longer wait is among the known issues.

**What the episodes leave out.** A store is replaced only while no call is under way, since a write that follows its check can land in the copy. Calls fail, but none lands late, and only one episode has writes that hang. Stamps are never lost with the page cache. The farm has one shard and fixed members.
