# Pushing the farm on one machine

Each case of `scripts/bench-collapse` ran once, with seed 1, alone on 32 cores, at 8b346117 with counters of messages added. Disks and the store were in memory, and the generators shared the cores.
The first five have 16 servers, 40 shards, homes, trees of 2,000 files and no cap on the rate. Only `all-new` has contents. Those with 1,000 workers lasted 22 s.

| Case | Workers | Changes a second | Cores busy | Result |
|---|---|---|---|---|
| `flat-out` | 1,000 | 814,000 | 89% | Steady |
| `all-new`: no two jobs share a source | 1,000 | 301,000 | 95% | Steady. The generators' uploads took 8.8 cores |
| `hot-directory`: one scratch directory | 1,000 | 1,057,000 | 85% | Steady. That is faster than with 64, probably since each worker has fewer sessions |
| `much-scratch`: half of all changes | 1,000 | 303,000 | 86% | Steady |
| `flat-out-20000` | 20,000 | 314,000 after 10 s, and 57,000 after 30 s | 86% | **A collapse, with evictions** |
| `mounts-20000` | 20,000 | 18,900 of 20,000 | 94% | 94%, but 83% in its worst two seconds, so the goal is **missed**. Nobody was evicted |
| `crowd` | 200, and 15,000 newcomers | 40,000 | At most 44% | Down to 87%, and back after 7 s: **missed**. **18 sessions were evicted** |

The four steady cases and `mounts-20000` had no failed call, wrong answer or eviction. In the other two, no generator of the many mounts reported within 30 s of the end, so their calls were not judged.

## 20,000 workers with no cap

The rate fell as workers came to have sessions with more shards. From second 17 to 25 there were 208,000 renewals, 90,000 notices of long queues and 13,000 pings a second, for 17,000 batches. There was no election.
The acceptors took a core, which suggests that mounts were changing homes. One session was evicted within the run, and the logs have at least one more. Both holders had not answered a recall in time.
Each generator's one thread had 900 workers, and waited for a core longer than it ran. Whether that or a server's queue held their answers up is not traced.

**So upkeep still grows as mounts times the shards on which they hold something.** [One lease for each mount](../decisions/rights/upkeep-of-crowds.md#what-lost-or-was-not-built) would gain little with 4,000 workers, but this case may need it.

## The crowd's evictions

The servers' counters showed none while the rate was measured. The 18 came afterwards, when all newcomers make a directory in one parent at the same moment, and leave. The two that were read were newcomers that had not answered a recall in time.
Each generator has 3,000 on one thread. The cause is not traced. Earlier runs did not read the servers' logs, so they may have had such evictions too.

Neither failure has been staged in the simulator, whose servers take no time over a request.
