# A reader beside a far mount waits for many round trips (open)

**How it shows.** Beside mounts 1.2 to 1.5 s away, a lookup or an open takes 6 to 10 s. Nobody is evicted, and the answer is right.

**The cause.** A system call is several requests, each made when the last is answered, and each may [cost a round trip](../../decisions/rights/patience.md#one-call-many-round-trips).
A recall may also wait [behind a large grant](busy-far-mount-is-evicted.md).

**Why it stays.** The far mount answers every recall as soon as it can. The reader could be on time only if that mount were evicted, or the reader were failed or given old state.
Fewer round trips would make it rarer, but a path can always have one more directory.

**Tests.** `sim: patience::misses::a_walk_beside_one_mount…` is expected to fail. It replaces an ignored test on real mounts, which showed the miss in one run of four.
`promises::sudden_distance_costs_nothing_but_slow_reads` makes that same run, and judges all else. It can't require a slow read or forbid one. It lets one pass only if [the judge puts it down to a far mount](../../../docs/PROMISES.md#beside-a-far-mount).
