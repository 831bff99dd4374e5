# Fewer packets for a change

**Problem.** On [many machines](../../measurements/many-machines.md) the servers ran out of packets while two thirds of their processors were idle.

**Method.** A session's packets don't depend on how many others there are, so they can be counted on one machine: `farm --sessions 40 --files 30000 --rate 500` on 12 servers with 24 shards, for ten seconds after the first 25.
Requests were traced in the client, and segments read from `ss`. For the later run a crowd was set to four clients, so that busy shards had beats. Each figure is one run, on a machine with a load of 60 to 130.

| For 1,000 changes | Before | After | By |
|---|---|---|---|
| Clients' packets for shards | 65 | 51 | Riders |
| Servers' data segments for clients | 107 | 85 | Riders and gathered replies, not measured apart |
| Clients' bare acknowledgements | 96 | 77 | The same |
| Bare acknowledgements for each data segment between servers | 0.80 | 0.54 | Delaying them |

Of the first 65, 24 only renewed, 13 asked for a random name, 11 had a small batch, 8 gave names back, and 4 asked for a prefix.

## What was done

- **Riders.** Nobody waits for a batch of removed temporary files, or for the release of a name. Each now leaves with the next query or renewal for its server. Holding sealed batches back would have been more general,
  but then everything that waits for a batch would have to hurry it. Sealing sooner is safe whoever waits. A directory's last name is still released on time, since that brings back its true times.
- **Gathered replies.** A query, a renewal and a batch in one packet were answered at once, after one commit and after two. A shard with a beat now lets them go together. An early grant there took up to 12 ms longer, and [now leaves at once](waits-for-shared-names.md).
- **Beats from 64 clients on, of up to 16 ms.** With many shards most had under 256 at work, and so no beat. With `--empty --sessions 600 --rate 60` on 12 servers with 16 shards, shards woke 959 times for 1,000 changes in place of 1,274,
  and segments went from 1,776 to 1,585. Processor time did not change beyond the noise. A sync in such a crowd waits 8 ms on average, where it waited 4 or none.
- **Delayed acknowledgements.** A link between servers carries data one way, so Linux answered nearly each read with a packet.
- **Notes go to the leader, and by way of one other server.** Each went to all, and all passed it on: by count 61 frames with 32 servers, and now 3. With 12 servers the gain was within the noise: 1,585 segments against 1,567.
  Sending only to the leader would leave a dead link to the repeats, at 200 to 400 ms for each transaction.

## What is left

The server with the busiest scratch directories takes 3.2 packets for each query, and 4.4 on many machines. The floor is two: the query, and the acknowledgement of its answer, which Linux delays for 40 ms at most.
Those packets are the next serial limit. Only splitting that directory over shards would lift it far.

**Wrong guess.** That prefixes save next to nothing. Of 12.5 prefixed names in 1,000 changes, 3.6 ask, mostly in directories that a worker uses less than once in 20 s. Keeping a prefix for two minutes would save most of those,
but would hide a directory's true times for as long, and [20 s is promised](../../../docs/SEMANTICS.md#departures-from-posix). Small trees ask far more, since each sync gives all names back.
