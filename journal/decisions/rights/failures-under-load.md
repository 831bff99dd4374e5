# The farm through failures

**Problem.** The farm should be back at 90% of its rate 5 s after a server fails, with no healthy worker evicted. `scripts/bench-faults` stages the failures in turn, and prints each dip.

## Dead workers made every election cost four seconds

Cutting a twentieth of the workers off cost nothing, since nobody wants their names. But at the next change of leader the whole farm stood still, and all of them were evicted.
A new leader [must hear from each writer](early-grants.md) of a shared directory before it gives out a free name there, and every worker soon needs one in every scratch directory. A real farm always has a dead worker.

| Option | |
|---|---|
| Evict silent writers ahead of time | They are promised their sessions for an hour |
| Have them forfeit, since a lapsed session gets no grant | It takes read rights that nobody wants |
| Log every grant before it is answered | It doubles the time for a temporary file |
| **Log that a writer is away, behind its early grants** | Chosen. One command for each silence, and one logged grant when it is back |

400 sessions with empty files and `--rate 100`, on seven servers and a shared machine; a twentieth had been cut off. Seconds until the rate stayed over 90%:

| | Before (three runs) | After (one run) |
|---|---|---|
| A server is paused | 5, 5, 5 | 2 |
| Every server restarts | 7, 6, 6 | 2 |
| Sessions of the silent workers that were evicted | 105 to 129 | 0 |

A worker that dies within 1.2 s before an election, or during it, still costs that wait.

## With contents, on 32 cores

    scripts/bench-faults --servers 5 --seconds 7 --warm-up 14 --faults cut pause restart -- --rate 120 --files 2000

Three runs of each in turn, with 4,000 sessions. The later build has other changes too. The rate before the faults was 270,000 to 350,000 a second, and still rising by a fifth, which flatters every figure.

| | 0655f393 | With writers logged as away |
|---|---|---|
| A twentieth are cut off | no dip | no dip |
| A server is paused | 6, 5, 6 | 1, 3, 3 |
| It resumes | 4, 0, 4 | no dip |
| Every server restarts | over 14 each time | 11, over 14, over 14 |
| Healthy sessions evicted | 0, 0, 0 | 0, **70**, 0 |

**The last two rows are open.** In all six runs the load generator ran out of descriptors: its sockets took 19,600 of 20,000, and its store is a directory. A session that can't dial is silent, which would explain the evictions. That is not shown.
But a run with 400 sessions also dips again for some seconds after leads go back to restarted servers, and only with contents. The suspect is the index, which each new leader reads and verifies afresh.

## A slow leader evicted a healthy worker

On separate machines, a server lost 40% of its processors and many packets. The balancer ordered its leads away. The handover took 4.7 s, since it asks the clients through that same server, and 3.7 s into it a worker was evicted.
A leader that gets such an order now spares its holders for 4.5 s, within their recall timeouts. That run was not repeated. Nothing protects them in the five seconds that the balancer takes to decide:
a server's own measure of its speed would do that, but all servers of a busy machine find themselves slow, and would then keep every dead holder twice as long.

## The storm after a cold start

On 96 machines, with 4,000 sessions, 24 servers and 56 shards, all servers lost their power. Two shards, both led by one server, then evicted 26 healthy sessions, spread over many client machines.
Each did so 3.1 to 3.4 s after it began to lead. The first guess was that they had not found the leader. But a client gets 3.7 s for that. So either they had been welcomed already, which leaves one patience, or their recalls were from before the cut.
The logs don't say which. That server had taken 1.5 and 2.6 s from its elections to leading, so its messages were slow either way.

| Option | |
|---|---|
| More time for those that have yet to greet | It misses those that have been welcomed |
| Stop the lease clock | It also times the news of the election, which brings quiet clients back |
| Spare holders at any election, while a crowd comes | Every election in a farm has a crowd, and a single failover evicted nobody |
| **Spare all holders after a cold start, while a crowd comes and for 5 s more** | Chosen. The farm was back at its rate 9 and 7 s after those leaders began. A dead holder costs 8 to 22 s then, and no more than before at any other time |

At first only the leader that began the era did so, though the lead often moves in such a storm. Now each replica notes when that was by the log's clock, and any leader in the next 15 s does.
It has deterministic tests, and has not been tried on those machines. A backoff for greetings was tried too: after five waits for a leader that the others keep naming, each wait was doubled. It put the repeat of a lost hello off to 2.5 s, which a test forbids, and its gain was not measured, so it was left out.
The larger part of the storm is probably the search while no server leads: by count, up to 4,000 x 56 x 5 hellos a second. A longer pause there would also slow the way past servers that are cut off from the rest, so it was left [until later](pacing-greetings.md).

## Workers cut off during a slow handover

In the same run, 200 workers were cut off just after the balancer had ordered a lead away. The handover took 6.3 s, of which the poll of the clients explains up to 3. The new leader evicted 30 of them 3.8 s later.
Sparing never lasts past a recall's timeout, and a new leader inherits that. So by the log's clock those recalls were at most 1.3 s old at the handover: they were new or had been extended, or the slow leader's clock had stood still. The logs don't say which.

Reading did find a fault in the sparing. It also covered a holder that had long been silent, so mounts that died together could cost 6.7 s. Now it ends after 4.5 s of silence.
