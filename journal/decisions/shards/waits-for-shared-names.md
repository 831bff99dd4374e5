# The wait for a name in a shared directory

**Problem.** On [real machines](../../measurements/where-the-time-goes.md) a worker waited 41 to 78 ms for a name in a scratch directory, where the round trips take 5. Servers took about 50,000 TCP segments a second, near their limit.

## Where the time went

A build with temporary timestamps followed each query on one machine. It had 9 servers, 9 shards and 200 workers, who asked 1,500 times a second. Clients were 4 ms away, and each write to the log took 3 ms more. The four cores were nearly full. Each column is one run, with means in ms.

| An early grant | Before | With queries between beats |
|---|---|---|
| From the mount, through its home, to the leader's server | 3.4 | 2.9 |
| In the shard's inbox, until its beat | 4.5 | 0.6 |
| Deciding | 0.1 | 0.1 |
| In the outbox, for a verdict or the round's end | 1.2 | 2.0 |
| Back, with all of the 4 ms and the generator's turn | 9.9 | 10.6 |

A grant that is logged first took 6 to 8 ms more for its commit, and 3 for the verdict. No name waited for another holder's recall in any run that we read, and no queue of batches showed. So the wait was a sum of beats: up to 16 ms in the inbox, 12 in the outbox, 4 in each of four turns of the workers, and 8 each way for each commit.

**The rest was the generator.** It counted a call as waiting until its worker next ran, and all workers that had just been answered shared one queue. With one full thread and 80 workers it reported 128 ms, where the trace showed 14. A farm with no cap on its rate fills that queue until something is saturated, and most of its sleeps begin at a scratch name.
How much of the 78 ms was this is not known. The report now has it apart, as `generator`.

## What was done

- **A query for a name to change waits for no beat,** and its early grant is not gathered. It passes nothing from its own connection: if it passed a `Restate`, its grant's higher id would make the leader drop the restated ones. A grant that must be logged waits for the next beat's entry, so there are no more entries than before.
- **Frames that no call waits for share packets.** In a crowd, a home keeps batches and confirmations until the next query or answer, or for a pause after its last write. The crowd is the worker's own. It used to go by the beats of the server's shards, so a home that led none had no pauses at all. Workers turn every 2 ms in place of 4.
- **A busy link's beat is 0.25 ms for each busy link,** in place of 8 ms. That is 4 ms with 16 servers, and a server's writes no longer grow with their number.
- **In a large farm, eight busy clients give a shard a beat.** In the traced run, 61% of all entries were those of shards with under 64 busy clients, and so with no beat.
- **Stamps go to four servers in each 50 ms,** in turn, and not to all. An idle server among 16 took 930 segments a second, of which we count about half for stamps.
- **The client core looks only at the sessions that an input concerns** (`client/src/session/table.rs`). Each change went through all shards' streams once, and each write twice more. Each timer polled them all, and a round of renewals took their number squared. With 64 shards, such loops were about a fifth of the load thread in a build without inlining.

## What it gained

`scripts/bench-packets DEPUTY 16 32 21 --sessions 1000 --files 20000 --rate 70 --scratch-percent 40 --threads 8`, in turn on 32 cores, with disks in memory. A worker then asks for names about as often as at the farm's pace. Both builds count the generator's queue. No answer was wrong, and nobody was evicted.

| | 63f6efdc | With all the steps |
|---|---|---|
| A shared name, median, ms | 25.6; 25.3; 25.3 | **11.0; 11.0; 11.0** |
| Slowest 1% | 130; 113; 111 | 76; 75; 76 |
| A sync, median | 186; 164; 162 | **262; 172; 199** |
| Segments into a server, a second | 7,530; 6,830; 7,350 | 6,030; 6,150; 5,960 |
| From mounts: data; acknowledgements (the last run) | 810; 730 | 780; 560 |
| On trunks | 2,500; 760 | 2,260; 570 |
| On Raft's links | 1,710; 840 | 1,200; 590 |
| Servers, µs for a change | 206; 187; 192 | 185; 181; 175 |
| Clients | 62; 58; 58 | 56; 56; 54 |

The floor for the wait is 4 ms there. Syncs pay for it, since each of their stages may now wait for a pause. **Only the first step was measured by itself,** in the first table, where the other switches that were on had next to no effect.

With three servers there are no homes. `scripts/bench-case farm --sessions 4000 --files 2000 --seconds 12` saved 491,000, 487,000 and 446,000 a second before, and 505,000, 435,000 and 485,000 after. Servers took 19 to 20 µs for a change, and then 20 to 22. **So the goals of 1,100,000 and 8 µs are no nearer.**

## On real machines

With 16 servers and 3,900 workers, the farm went from 1.5 million changes a second to between 1.7 and 2.0 million, and to 2.2 to 2.4 with a higher cap. That build had other changes too. The kernel still counted about 48,000 segments a second on each server.

**Only a third of those are Deputy's.** Two readings of `ss`, 5 s apart, gave 16,300 to 18,100 on its connections on four servers. The rest belong to the tunnels that carry those machines' packets, which use TCP themselves. So earlier figures of 50,000 count both as well.

| Into one server, a second | With data | Acknowledgements |
|---|---|---|
| From its mounts | 3,900 | 2,700 |
| On trunks | 4,300 | 1,200 |
| On Raft's links | 3,100 | 1,400 |

**Wrong guess.** Segments out grew by one for about 1,450 bytes, so we took Deputy's packets to be that small. They may have 60,000 bytes, and only the tunnels' are small.

## Not built

| Option | |
|---|---|
| Early grants that pass the wait for a verdict | It would need the names that unchecked batches have freed. Between beats that wait is rare |
| All requests taken at once, and only entries on a beat | A verdict's entry would take new batches along, and need another. A busy shard would then log as fast as it commits |
| Shared directories on few servers | A query costs a packet on its trunk however few leaders there are, until a trunk has several in one turn. The busiest directory's leader would take more |
| No acknowledgements on trunks | As we read it, Linux sends one at every second read with no write between them, whatever the socket's options |

## What is left

- A name still took 41 to 47 ms on the real machines, without the generator's queue. [A later study](waits-for-syncs-and-credit.md) has its steps.
- No function has 5% of the clients' load thread. Hashing and copying contents are the largest items in the other threads.

## After tickets

Early grants now [pass the verdict](grants-that-pass-the-verdict.md), and [tickets](../rights/tickets.md) make nearly all grants early. With the shorter turns and the faster commits of the same day, `scripts/bench-names DEPUTY small` gave these on 32 idle cores, at a9e94aaf. The limit is 4 ms. Before all that, a study's own timers gave a mean of 31 ms for the same shape and window.

| A shared name, ms | Three runs |
|---|---|
| Mean, from the eighth second on | 10.6; 10.2; 10.2 |
| Mean of the whole run | 13.8; 12.9; 12.8 |
| Median; slowest 1%, of the whole run | 6.8; 6.6; 6.6 and 79; 72; 73 |

Temporary timers in the client divided the 10.2 ms:

| What a call waited for | For each 100 names | Each, ms | Share of the mean, ms |
|---|---|---|---|
| Its grant. 4.4% are logged, and take 14 ms more | 100 | 7.9 | 7.9 |
| **The lease of a session that had gone quiet** | 7.3 | 32 | 2.3 |
| Its own release, a welcome, or inode numbers | 0.6 | 35 | 0.2 |

With trees of 200,000 files one run gave 9.4 ms, with 0.5% of grants logged and 3.4% of names waiting for a lease. A name costs one query and one answer, and an early grant takes no entry of its own.

**What stands in the way.** About 2.6 ms of the median are the turns and the pause in which a home gathers queries for one trunk. Those spare packets, which limit the farm on many machines. The wait for a lease is as long as a home's pause for replies that nobody waits for, so that is probably its cause. We did not confirm it. On sixteen servers only 1.4% of names waited for a lease, since each worker asks more often. To hurry the answer to every renewal that is not routine would there cost about 3% more packets, by our count, so it would need a mark for just these.

**What failed.** A call's query woke its quiet session at once, so that the renewal would travel beside it (7fb107b9, reverted). That saved a round trip in the simulator. In three runs each it changed neither the number of those waits nor their length: 10.4, 10.4 and 10.1 ms. We did not find out why. A create may ask by another way, which that commit missed.

**Not tried again.** A query that passes its own connection's batches in the shard's inbox gained nothing in the study, and on sixteen servers 2% of queries waited there for a beat. A short path past the arbiter's queue could save little: a profile of a busy leader had 19% there, and most of that was searches that any path needs.
