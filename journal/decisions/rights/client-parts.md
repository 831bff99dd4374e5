# A client's parts, and waking a call by what it waits for

**Problem.** `Client` had some 25 fields, nearly all open to the 25 files that implemented it, and those files imported each other in circles. Every reply and
every timer ran every waiting call again. Each caller took a result apart with an arm that could not be reached.

**Parts.** Each concern is now a type with private fields and its own tests; `crates/client/src/lib.rs` lists them in the order of their dependencies. The hard tie was
that a flush needs the cache, to write modified inodes out, and nearly everything flushes. So `Writeback` borrows the cache, the sessions and the open files together,
and has no state. Operations are functions that are handed such a view, and whatever else they need.

**Results.** One table defines each operation as a struct with its result type, and as a variant of `Call`. The enum stays, because the queue of waiting calls and the simulator's
oracle treat all calls alike. So one run-time check remains, in `Operation::output`, and the compiler checks the core's side against the same table.

## Waking

Two designs were weighed, and only the second was built.

- Keep a condition with each call, and test all conditions after each input. That can't miss a wake-up, but still visits every waiter at every reply.
- A wait queue, which the part that changes something signals. It visits only those that it wakes, and can miss one.

What blocked a call is not all that should wake it. A rename that waits for its second name must notice that it has lost the first. So a call also sleeps on the inodes and names that it
has looked at. Names have an index of their own: with only inodes, each grant in a shared directory would wake everyone in it.

Retries for 200 calls at once on one client, in the simulator:

| | Before | After |
|---|---|---|
| Each opens a different file that another client holds | 20,700 | 400 |
| Each creates a different name in a split directory | 20,100 | 200 |

**The needless retries did some work,** which had to be made explicit. They kept a waiting call's rights from looking idle; now the reclaimer asks the wait queue. They kept renewals
frequent during a long wait; now such a call also wakes at each renewal. And three steps counted on a later retry: a flush can itself free credit, or buffer space, and a rename that
has lost its first name twice asks for the whole directory. Those now go on in the same attempt.

**Missed wake-ups.** On even seeds the simulator retries every sleeping call after every input, and fails if one ends, starts a round trip or commits. Odd seeds don't, since those retries
could hide a miss. 16,000 seeds passed. Then each of the 40 places that wake calls was switched off in turn, for 150 seeds each. 19 were caught, 17 of them by this check. The wake-up for a free
query slot needs more calls than any seed makes, so a scenario now covers it, and fails without it. The other 20 were not caught in so few seeds. Some repeat another wake-up, or only make a call block
sooner; they were not examined one by one.

**Did behaviour change?** The protocol transcripts are the same. The simulator's traces are not, since calls wake at other moments.

**Speed.** One core against a stub shard, on a loop of creates, writes, attribute changes, lookups, renames and removals, takes 5% more instructions than before, as counted by cachegrind.
