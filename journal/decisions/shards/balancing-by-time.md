# Balancing by the threads' times

**Problem.** On 16 servers [all workers queued at one shard's thread](../../measurements/twice-the-farm.md#what-the-workers-wait-behind), while a third of all cores were idle. That shard had a tenth of the shared names, its share of the jobs' trees, and a machine that took half as long again as others for the same work.
[The balancer](balancing.md) counted requests, so it saw nothing wrong. It finds a server slow only if that is denied half of its processor time.

## Options

| Option | |
|---|---|
| Time a fixed loop on each server | It would miss withheld processors, and a memory that others keep busy |
| Divide a server's time by a model of its work | A follower of a hot shard costs twice another, where the model's weights for leaders give four times |
| **Compare the two followers of each shard** | Chosen. They do equal work, so no model is needed |
| A client avoids the shards that it asks most for names | It needs no message. But each real job has a new mount, with no history, so only the benchmark would gain |
| A shard decides by its own counts that it wants no trees | A shard that had none by chance would never get one again |
| **The balancer tells the busiest shards, and they tell their clients** | Chosen. It lapses after 30 s, so nobody has to take it back |
| Move a directory a second time, or split it over shards | Not built. Both need a new kind of forwarding |

Neither change bears on an answer. A leader moves as at any order, and a tree could always be on any shard.

**Wrong guess.** That a server's time over its fellow followers' is its cost. With three servers, one that takes twice as long then seems to take three times, since the other two are measured against it. Each estimate now uses the others' last ones.

## What it gained

It has no figure by itself. In a run of 90 s with other changes, it moved six leaders, each within 2 s. Four left the three slowest servers, and one went to such a server once that had room. No leader's thread was then busy for over 80% of the time, where one had been for 98%.
Trees that are on a shard stay there, so with whole jobs it takes minutes to spare one.

**Cost.** At most a sixth of the shards get no new trees, so the others may need a fifth more memory. A new mount that first picks such a shard spends one more round trip.

**Tests.** The balancer's `plans.rs`, and the simulator's `new_trees_pass_a_busy_shard_over_until_it_has_time_again`.
