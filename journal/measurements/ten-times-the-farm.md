# Ten times the farm

20 million changes a second means 40,000 workers, and say 32 servers with 256 shards. Which costs grow faster than that work?

## What was measured

With no client. The first four rows are single runs of a lightly optimised build on a crowded machine, so go by the counts. All have five threads for each replica.

| Servers × shards | Threads | Memory | Cores | TCP segments a second | Bytes a second between servers |
|---|---|---|---|---|---|
| 4 × 32 | 772 | 0.8 GB | 0.4 | 2,500 | 91,000 |
| 8 × 64 | 2,952 | 2.9 GB | 1.2 | 6,500 | 229,000 |
| 16 × 64 | 6,416 | 7.5 GB | 1.7 | 10,300 | 321,000 |
| 16 × 128 | 11,536 | 11.9 GB | 2.9 | 17,000 | 631,000 |

Then `deputy up --servers 32 --shards 256` on a quiet machine with 32 cores, release builds, three times each in turn:

| | Before (e6eb1df8) | With threads on demand |
|---|---|---|
| Start | Servers died each time. They would need 45,000 threads; their logs were not kept | 11, 20, 20 s |
| No client | | 13,400 threads; 33 to 36 GB; 7.7 to 8.1 cores; 53,000 to 57,000 segments a second |
| 1,000 sessions, each greeting every shard | | **Collapse, all three times:** 30 cores, 400,000 segments a second, leaders lost, and no benchmark reported within 36 s |

So 40,000 sessions were not reached, nor even 1,000. For each server the idle cost is small: a quarter of a core, 1 GB and 1,700 segments a second.

The same 200 workers at 50 changes a second, on one server:

| Shards | Server's cores | Clients' cores | Segments a second | Sessions in shards |
|---|---|---|---|---|
| 8 | 0.8 | 0.6 | 9,100 | 1,646 |
| 256 | 2.1 | 1.4 | 18,400 | 51,492 |

A session costs its leader about 8 KB. Opening one, asking one question and closing it took 14 segments and 1.4 ms of the servers' time (25,600 on 8 × 128).

## Mended

- **Threads: servers × shards.** A spare now has one, not five: 976 instead of 2,952 on 8 × 64. Memory fell only from 2.9 to 2.2 GB. The guess had been a factor of five, but most of it is huge pages, of which each thread touches some. Without those it was 0.6 GB.
- **`statfs`: shards cubed.** At each reply it searched its queries and answers for each shard. That was about a fifth of the clients' profile with 256 shards. A try is now linear.
- **Greetings: mounts × shards at once.** A hello that takes 0.3 s is repeated at the next server. By count, 256,000 slow greetings then make 850,000 more each second, which fits the collapse. `statfs` now greets 32 shards at a time. The large run was not repeated with that.

## Not mended

Figures are by count, for 40,000 workers, worst first.

| Cost | Grows as | There | The cure |
|---|---|---|---|
| The hottest scratch directory is on one thread | Workers, on one shard | 210,000 changes and 53,000 questions a second | Stripe it by ranges of names, or have jobs use prefixes |
| Renewals where a mount holds a right, as in scratch directories | Workers × shards, and in packets workers × servers | With rights on 30 shards, 1.3 million a second; up to 44,000 packets a second each way for each server | Give up idle names sooner; one proxy for the mounts of a rack |
| Greetings after all servers restart, with no limit and repeats every 0.3 s | Workers × shards used | 1.2 million, or 10 million after `df` | Greet a server once for all its shards, and back off by server |
| `statfs` and quotas ask every shard, and a session stays until its mount ends | Workers × shards | 10 million sessions, 80 GB on leaders. `df` every 15 s is 680,000 logged questions a second | Servers add up what the shards report; idle sessions end |
| A dead mount is announced by each of its shards to every other | Dead mounts × shards squared | 2,000 mounts cut off: up to 15 million notes | One list for each pair of servers |
| The index has at most eight partitions, and each batch asks all | Work, on eight threads that also run shards | [0.54 to 0.68 of a core each](../decisions/contents/stored-once-on-a-slow-store.md); 4 million chunks in all | Threads of its own. More partitions would cost packets |
| The root and the parent of all jobs | Workers, on one shard | 40,000 sessions that never go quiet. Its 80 changes a second are nothing, but one listing recalls every writer | A parent for each rack |
| The first shard reads every census in turn, and each names every shared pack | Shards × shared packs | 256 reads a round, 5 s at 20 ms. That only delays collection | Read them side by side |
| Spares' polls and mandates | Servers × shards | 17,000 messages a second in all | One table of leaders for each server |
| Each server reads every server's marks | Servers squared | 200 reads a second | None needed |
| Links between servers | Servers squared | 124 threads on each | None needed |

## What 20 million a second would take

Packets first. A worker at 500 changes a second now sends about 100 segments a second, half of them bare acknowledgements. That is 4 million in all, or 125,000 a second into each of 32 servers, so they need real network cards with several queues.
At 9 to 22 µs a change the servers need 180 to 440 cores, so 16 each is enough. 8.5 billion files at 156 bytes, three times, are 4 TB: 125 GB of trees on each server.
Each server needs 40,000 connections or more, and at least three client certificates must share the workers.

That leaves the first five rows above. The hottest directory is the only serial limit among them. The other four make no steady run impossible, but a restart, a `df` on every worker or a large partition would bring on the collapse that was seen here.
