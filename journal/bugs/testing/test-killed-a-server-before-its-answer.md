# A test killed a server that had yet to answer

**Symptom.** `an_override_revives_shards_that_lose_a_second_server_during_a_replacement` failed once in CI after 45.5 s, which is how long it takes to pass. Its output was lost.

**Reproduction.** With 20 rounds at once on four cores, 2 of 92 failed. `replace-server` had ended with "too few servers answer".

**Cause.** The test killed server 1 as soon as every status showed the new roster. But a server shows a roster at once, and answers the command only after two syncs.
The command needs both voters' answers, so it was right to fail. It ran in a scoped thread, whose panic came out only when the override had finished.

**Cure.** The test waits until the command says that it is waiting for the newcomer. One function of the harness now does that for the five places that admit a server.

**In the product.** The command gave a voter that it can't do without only 3 s for those syncs, and then had to be run again. It now gives the slow ones 60 s if the quick ones are too few.

**Found by reading its neighbours.**

- `an_override_goes_on_with_the_best_copy…` killed all servers straight after a sync, and took one of them to have everything. A sync waits only for a majority. It now waits until every member has the whole log.
- Ten assertions took a shard's figures from a single status, which has none while the lead changes hands. They wait for a status that has them.
- Two waits were for "all servers that answer", which holds if none does.
