# One silent name server cut every node off from the store

**Found by** a tester who read the design.

**How it showed.** With the first of two name servers silent, a lookup took 5 s. No new connection to the store was ever made.

**Cause.** The 5 s that a connection is given include the lookup, and its late answer was thrown away.

**Fix.** A lookup goes on by itself, and its answer is kept. A connection goes by the last answer if a new lookup fails or takes over a second (`store/src/resolver.rs`).

**Tests.** `store: resolver::tests`.

**Cost.** While name servers fail, a changed address is learnt one lookup later.
