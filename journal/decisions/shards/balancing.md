# The cluster balances itself

**The problem.** Three quarters of the farm's queries went to the shard on which its scratch directories were made. A server that had lost half of its processors kept its leads, and a dead one its replicas.

## One planner

Each leader could shed load by itself, from gossip. But all would pick the same quiet shard, and gossip grows with the square of the cluster. So servers report to the one that leads shard 0, one message a second each.
"Not during an override" is one rule there: nothing moves unless every shard has a leader.

## Moving a shared directory

| Option | The case against it |
|---|---|
| Move every directory at its first entry, by hash | It leaves the busiest shard 28 to 30% of the queries, helps no directory that exists, and wastes moves on short-lived ones |
| The leader moves it | A second kind of transaction, with no session |
| A client takes the directory and all its files | Thousands of grants, each against a worker that is about to remove that file |
| **A client takes the directory; the leader downgrades the files' writers, and marks the files as remote** | Chosen |

A shard's busiest directory stays, since its move costs most and gains nothing over moving the rest. A directory still moves only once, which also rules out flapping.

**Measured** with `scripts/bench-case farm --sessions 4000`, on 32 cores and 8 shards, three runs of each in turn. The host withheld up to a tenth of the processors in two of the earlier build's runs.

| | Before | With the balancer, as first built |
|---|---|---|
| `--empty --seconds 20`: the busiest shard's share of queries, % | 71, 70, 61 | 31, 35, 35 |
| saved a second, thousands | 847, 807, 1,034 | 923, 1,233, 1,098 |
| in the last five seconds | 917, 881, 1,232 | 1,594, 1,555, 1,458 |
| `--files 2000 --seconds 25`: share, % | 74, 80, 77 | 39, **73**, 38 |
| saved a second, thousands | 293, 313, 460 | 370, **210**, 363 |
| sync p99, s | 3.6, 3.9, 2.9 | 1.4, 3.2, 1.7 |

**What it costs.** The first sixteen moves recall from every worker, and the farm ran at a tenth to a half of its rate for one to four seconds. That happens once for a set of directories. The shares above include the seconds before.

**What failed.** In one run hardly any move succeeded, and each try stopped the writers for nothing. It was not traced. Two time limits can do that in a saturated cluster, and both were changed:
the mover now drains its own streams *before* it asks, and the files are downgraded together with the recall of the names. Two saturated runs on four cores then moved their directories (46% with contents, 23% without). The 32-core runs have not been repeated.

**A move evicted absent writers,** which are promised an hour if no program needs their rights. It is now put off while one has been silent for a patience. So a dead worker pins its directories until something evicts it.
That still evicted one that had only just fallen silent. So holders are now only prompted, with no deadline, and the move is called off after 2.5 s. The figures above are from before that.

**A move evicted its mover.** That was the next mount to ask for a name. From the grant until it had given the directory back on the new shard, every writer needed it, so a pause of 2.2 s cost it its unsaved work.
A grant that can be taken back would not do: the mover also holds a prepared batch, and its stream can't lose one without losing what follows. So no mount moves a shared directory any more.
The balancer's server does, with a client for each move. If it dies meanwhile, the writers wait one patience, and nothing is lost. That client has no uploads to drain either. The price is that servers need `client.pem`.
A new leader also took the mover's repeated query for a program's, and recalled with deadlines. The query now says what it is for.

## A slow server

A shard's queue grows both when its server is slow and when it is hot, and passing a hot shard round would flap. So a server measures what it is denied: by how much a sleeping thread oversleeps, and how long its shards' threads wait for a processor.
It is slow only beside the others, since all servers of one overloaded machine get little.

**Wrong guess.** That a balancer can remember who was slow. The simulator's slow server led shard 0, so the balancer moved with that lead, forgot, and gave the idle server work again within 40 s.
A new balancer now gives no lead for ten minutes to a server that no placement prefers, unless another is slow.

**Not caught:** a processor that is merely clocked lower, which denies nothing.

## Replacing

A placement without the dead server would drop it before its successor had joined. So the placement first grows by one, and is cut back when the newcomer votes. The state is then all in the shard's log.

**What that first missed,** when a second server died meanwhile. An override counted the newcomer, and asked for three running servers where two will do. It now goes by the placement as it was before.
And the placement was cut back only when three of it were well, which could be never, so all replacing stopped. The server that is gone now leaves as soon as the newcomer votes.

Both steps have since become [one](../operating/merging-the-servers.md#replacing-a-server), since the size came from `cluster.toml`.

## Not built

`deputy add-shards`, a second move of a directory, and moves of directories with over 8,192 entries.

## Replicas by bytes

On 36 servers the fullest had twice the emptiest's load, and its disk ended a run. A cluster is full when one server is, so that halves what it holds.
The balancer now moves one follower a minute off the fullest server, by the share of its room that it has used, since servers may differ in size. It picks the move that leaves the fuller of the two emptiest.

A move must gain a tenth for a whole minute, since a farm's trees come and go in a quarter of an hour and a move copies gigabytes. Servers that are under 30% full are left alone for the same reason.
With six replicas on a server, the smallest step is about a sixth of it, so the fullest ends up to a fifth above the mean. Swaps of two replicas would do better, at twice the copying. This has run only against the balancer's model of a cluster.
