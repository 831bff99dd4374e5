# The index under a whole farm

## The problem

[The full farm](../../measurements/the-farm-through-failures.md#the-full-size-2c5bb1b) ran with 2c5bb1b on 16 servers: 3,900 workers, trees of 200,000 files, and three projects that change by 1% every 10 s. It began at 10:20:25, and held 2.2 to 2.9 million changes a second for 13 minutes.
From about 10:36 it sagged to 1.7 million. At 10:37:52 it fell to between 0.7 and 1 million, and stayed there until all servers lost power at 10:42:08. Shard 0, whose leader has the index, changed leader twelve times in those four minutes.
A server that was destroyed at 10:30:54 was not replaced at 10:40:54.

The evidence is the servers' logs and each machine's load. No counter of the index was recorded, so each step below says how well it is known.

## What passed on the lead

**Proved by the logs: elections did, not the balancer.** The balancer gave no order for shard 0. Seven changes began with a pre-vote in the old term, so a follower had heard nothing for 0.8 s. Six of those deposed server 0.
The other five gave the lead back to server 0, which the placement prefers, 2 to 26 s later. Server 0 led shards 16 and 32 throughout, over the same links and disk. So it was shard 0's thread that fell silent, for 0.8 to 1.3 s.

**Measured: one event can take that long.** The index holds up to a million hashes for a roll call, and answered them all when that ended. Heartbeats leave from the same thread, between events.
A program timed the thread's processor time with 4,000 packs of 350 chunks, and a million hashes in questions of 256. It is `crates/index/examples/bursts.rs` in commit 4360b36c. These are three alternating runs of each, in release builds, on a machine that was very busy.

| The longest event, ms | Before | After |
|---|---|---|
| All chunks are known | 1,040; 961; 915 | 116; 122; 113 |
| Half are new | 943; 652; 761 | 107; 101; 101 |
| No pack has been read, as for a cold leader | 915; 763; 487 | 107; 102; 93 |

The work in all is about the same. In a quieter moment the old index took 0.3 to 0.4 s, so the figures depend on the machine by a factor of three. The farm's hosts withheld up to half of their cores.

That this very event was the silence is an inference. A thread that is 73% busy on average has room for it.

## Why it did not recover

Read from the code. The load fits it: each new leader took in 100 to 210 MB/s for its whole term, against 60 before. The nodes with shared packs sent 350 to 850 MB/s, against 115.

1. A new index says `Unread` for up to 10 s while it reads the lists. Every batch keeps its question, and asks again. So the first roll calls are full, and a full roll call cost the lead.
2. After 0.5 s of silence, every copy sends each question by two routes for 30 s. The index looked both up, and answered each by two routes. So its work doubled just when it was slow.
3. If one sample is refused, even with `Coming`, the copy forgets that pack and its last read, and asks again with all hashes. A new index refuses the samples of packs that it has yet to list or read. So the copies go cold too.
4. A copy replaces its list of reads with the present leader's, which is short if that leader is young. The list also counts as a large input, which a flooded thread drops. So more packs must be read again.
5. A batch that has had no answer of use for 10 s uploads everything. The sources then arrive thousands of times, and their offers are more work for the index.
6. Each election costs two cold starts, since the lead goes back to server 0.

## What sagged first

**Measured:** from 10:35:45, server 0 took in and sent more while the farm did less. Server 1 is there for comparison.

| MB/s | 10:34:00 | 10:36:15 | 10:36:45 | 10:37:15 |
|---|---|---|---|---|
| Server 0 in; out | 50; 29 | 66; 41 | 75; 40 | 68; 44 |
| Server 1 in; out | 40; 29 | 38; 26 | 36; 24 | 36; 26 |
| Workers out | 1,133 | 1,334 | 990 | 995 |
| Nodes with shared packs, out | 100 | 121 | 124 | 117 |

**Guessed, from the workload: the copies spare the index less and less.** A copy sends one sample for each pack that a batch touches. At first neighbouring files share a pack, so that is a few for a batch.
But each edited file goes to a pack with the other edits of its moment. After 1,000 s every file has been edited, so a batch of 150 files touches about 80 packs or more. The index then looks up half of all hashes, where it was designed for a tenth.
That growth ends when the sag came, and it would stay. It is gradual, so the step at 10:35:45 would be step 2 setting in, once answers take 0.5 s.

| Other suspects | |
|---|---|
| The first packs became mostly dead, and copies must not remember those | This was the first guess. But half of their files are outdated after 500 s, and jobs keep them for 690 s more. So that is still to come at 1,047 s, and no run has met it |
| The catalogue's limit of 4.2 million chunks | The sources are about 1.4 million by then. Not reached |
| Sightings | Two generations, which turn over every few seconds from the start |
| The copies' generations | They turn at 900 s, which is about 10:35. Only what was not asked for in a whole generation is lost, but each hit is inserted again. Not ruled out |
| Censuses | Their node sent 5 to 7 MB/s from 10:28 on, with no step |
| Roll calls | Each lists every pack that any question names, so they grow with the packs in use, and so does what one releases |
| Nearly full store disks, from 10:36 to 10:39:12 | Workers logged refusals only in the minute from 10:39. Slower copies would also make batches ask again. Not ruled out |
| Four added shards, at 10:34:45 | Four cold copies, with few jobs |

**Not explained:** after the collapse the workers took in 160 to 400 MB/s, against 42.

## What was changed first

None of it has run on many machines.

| | Gain |
|---|---|
| The index answers about 131,000 hashes between two ticks, and the rest wait in its `backlog`. They count against the limit of a million | The table above. An index that is overloaded says `Unread`, and keeps its catalogue |
| A question that comes by a second route while the first waits for its roll call is dropped | Half of the lookups and answers during detours, by counting. Not timed |
| Each server counts for how long it has had no link to each other one, and a new balancer starts from that | With a new leader every 30 rounds, the replacement begins in round 600. Before, it never did |
| A leader logs each transfer with its reason, and each round of over 0.4 s | The next run will show whether any long round is left |

The count of a missing link begins again when the servers are changed, or when over a third are missing. A report from the server ends it, and the shard's leader must not hear that server either.

Longer election timeouts for shard 0 would slow every real failover, and a larger burst would pass them. A smaller limit than a million would cap the index at that many hashes for each roll call.

## What followed

| Cause | Remedy |
|---|---|
| The copies spare the index less and less | [A copy has its packs approved as a bitmap](approving-packs.md). Gathering the samples, as was planned here, would have gained little |
| The copies go cold (steps 3 and 4) | [They forget only packs that are gone, and merge lists of reads](approving-packs.md#the-options) |
| A slow index is taken for a dead link (step 2) | [Pings tell them apart](approving-packs.md#the-options) |
| Each election costs two cold starts (step 6) | [A busy index keeps its lead](recovering-under-a-farm.md#one-cold-index-for-each-fault-not-two) |
| Every client repeats its offers, which was overlooked here | [Leaders pass on only a few](recovering-under-a-farm.md#repeated-offers) |

The index has since got [a thread of its own, and a standby on each follower](a-warm-index.md).

## How to reproduce it on one machine

The long event: `cargo run --release -p deputy-index --example bursts`, at 4360b36c. The tests in `crates/index/tests/bursts.rs` count the same in answers for each tick.

The growth of the index's work shows [in a model of the full size](approving-packs.md#measured), but only a little [in a farm of a tenth of the files](recovering-under-a-farm.md#a-farm-that-ages-ten-times-as-fast). The collapse itself has not been reproduced.
