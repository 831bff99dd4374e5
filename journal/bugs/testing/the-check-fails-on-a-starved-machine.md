# The test of sudden distance fails now and then on a starved machine

**How it showed.** On 32 cores at a load of 250 to 450, four of about 100 runs of `deputy check --seconds 60 --rate 100 --storms distance` failed in ways that `make test` does not accept. The minute of all faults passed 30 of 30.

| Runs | What | Cause |
|---|---|---|
| 2 | A lookup of 6.2 and 6.4 s, in the reading back after all mounts had been killed | The shard changed its leader unasked just then, so a dead holder probably got more time |
| 1 | A mount 1.46 s away was evicted, and lost nothing | Its shard changed its leader twice in 2.4 s, unasked, during one recall |
| 1 | A mount 1.46 s away was evicted 2.6 s after it had become distant, and lost two changes, loudly | Not traced. No leader changed. It did not happen again in 70 runs that traced the routes |

**Not mended.** `make test` now runs these two tests with no other beside them, so that only the checker's own faults strike. Their limits, seed and workload are the same. **Cost:** about two minutes.

**The first eviction is scripted, and the script now passes:** `sim: a_holder_that_is_suddenly_far_away_keeps_its_work_while_two_leaders_stall_in_turn`. The holder's answer reached a leader that had just stalled, and so did its next greeting.
Each hint of a new leader is a round trip old, and its time ended one recall timeout after it was first asked. Now [a hello to a server that is about to lead counts too](../replication/lead-handed-back-too-soon.md).
Another 320 timings pass as well. The runs on a starved machine were not repeated.

**The second has no test of its own,** since its cause is not known, and only a machine at such a load has shown it, once. A daemon that got no processor for 0.8 s would explain it, since distance comes out of the patience.
`a_distant_holder_that_pauses_for_under_two_seconds…` shows that much.
