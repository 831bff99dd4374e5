# One index, with a copy at each shard

## The problem

The index was in eight partitions, chosen by a chunk's length. Every batch asked all eight, offered to all eight and reminded all eight, so each partition took as many packets as a single index would, and a worker talked to eight more servers.
Each partition also made its own roll calls, wrote its own small shared packs, and read its own stretch of each private pack. On many machines, packets are what limits the servers.

One index alone would be a serial limit: a thread looks up 1.1 million hashes a second in 0.6 cores, and the farm asks for 0.8 million.

## The options

| | Why not, or why |
|---|---|
| Full copies, which read the packs' lists and make their own roll calls and reads | The store's work grows with the copies, and every rule of soundness runs in several places |
| A few copies that clients choose among | The client must still find and follow a leader with which it has no session |
| A copy that forgets after a minute, so that the index sees which packs are used | A shard sees a job of one project about twice a minute, so it would seldom know anything |
| **A cache of places at each shard's leader** | Chosen |

The question goes where the batch will go, on the session's own link, so the client's guesses at servers are gone.
The copy sends the index the hashes that it does not know, and one *sample* hash for each pack that it does. The index treats a sample like any hash, except that nobody claims it. So no rule of safety is new or repeated: the roll call still begins after the question.
If a sample is refused, the copy forgets that pack and asks again with all hashes. Answering "coming" instead would have made small syncs upload.

A pack that is mostly dead stays only while half of its chunks are asked for, and a sample would hide that. So the index names such packs in its answers, and copies don't remember them.

Notes between shards go by two routes. These are long, so they take the second route only for 30 s after the index has owed an answer for half a second.

Samples proved too many once a tree's files lay scattered over many packs. [Approvals of packs](approving-packs.md) have replaced them, and the rules for mostly dead packs and for the second route.

## A new leader

With one index, an election would have had one server read every shared pack in use before it shared any. Writers wait five seconds for that, and then upload. So each copy in use fetches the times of the index's reads twice a minute, and gives them to the next leader.
Both exchanges are a request and an answer, and the asker counts ages back from its request. So no delay on the way makes a read look younger. Logging the reads would not do, since the log's clock stands still without a leader.

## Advances stay

With one index, a batch that must wait could claim nothing, and then waits form no circle without advances. But jobs with neighbouring revisions would then upload in turn, each after the last one's upload and copy, where advances let them upload side by side.
Nor would it save objects: a batch that waits makes one advance, and then has no remainder. That is reasoning, and the other design was not built.

## What is left

The index still notes every new chunk, twice: when it is asked for, and when it is offered. That is a tenth of the hashes, and would fill about one core at ten times the farm. It has not been measured.
A batch whose shard has no leader can't ask, and uploads after ten seconds. Before, that was so if any of the first eight had none.
