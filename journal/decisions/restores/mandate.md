# A leader needs a mandate

**This design is not in the product.** It is whole at 73338cdf, and [gave way](../operating/merging-the-unreleased-work.md) to the store lease.

The store lease has [taken its place](../operating/merging-the-servers.md#leaders-that-were-passed-over). The code is in 73338cdf.

**The problem.** Servers that `override --stopped` named falsely stopped only when they read the store. Without it they went on, and both sides confirmed changes.

**What can't be had.** Such servers see silent peers and no store, [just as if those were dead and the store away](../../bugs/restores/passed-over-majority-goes-on.md). So either they sometimes wait for the store, or some overrides are refused, or the bug stays.
Having the store choose between two overrides does not help: the side that is passed over may never have been overridden.

**The rule.** A leader confirms only within 12.5 s of having asked, and been told, that it was not passed over. That is the notice, less a lease. Enough servers' reports will do, or else a reading of the store.

| "Enough" is | What it leaves | What it costs |
|---|---|---|
| All but one, since an override takes two | Two machines with one id | With two servers of any number down, an outage of the store stops reads and small writes. That narrows two promises |
| Most servers, and no override with under half | The same | A surviving copy can't be used after a large disaster |
| **Most servers** | Also an override by under half, against a running majority that lacks the store | With half of all servers down, shards need the store |

**It replaced** the rule for a leader that had been frozen, which read the store for up to 3 s and then went on regardless. Among three or four servers, such a leader now waits one round trip, and never for the store.

**Wrong guess:** that this would do among more. Four frozen servers of seven renewed each other's mandate as they thawed, and confirmed changes before a healthy store had answered. So the old rule stays wherever an override can leave out most servers.

**Not chosen.** To propose nothing without a mandate would keep followers from applying what is never confirmed. But as it is, the shard sees only a commit that takes long, and that is known to evict nobody.

## Why no rule does better

Let a rule confirm changes while only the servers *S* answer and the store is away, and let it also allow an override among servers *T*, none of which is in *S*. Take three runs:

1. All but *S* are dead, and the store is away. *S* confirms.
2. All but *T* are dead, and the operator says so. *T* is overridden, and confirms.
3. *S* and its mounts are cut off from *T* and the store, and the operator says the same, falsely.

In the third, *S* gets just the inputs of the first, and *T* those of the second, for as long as the cut lasts. So both confirm, whatever they wait for, and whatever mounts or clocks tell them.
A rule is therefore safe only if every such *S* meets every such *T*. An override may use any two servers, so *S* would have to be all but one, which is the table's first row.

The same shows that the wait with half of the servers down can't go for free. If a shard's own majority were enough, every override that leaves those two out would be unsafe, also one by most of the cluster.
