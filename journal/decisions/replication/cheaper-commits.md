# Fewer packets and wake-ups between servers

**Problem.** On 16 real servers at 2.9 million changes a second, each spent 2.3 of its 8 cores in the kernel. A round trip between servers took 2.3 ms when idle and 8 ms under load, so packets queue, and every wait grows with their number.
A commit took 13 ms where `fdatasync` took 0.7. The log's threads woke 6,000 times a second on each server, and the links' threads 9,000. Of 158,000 frames a second between servers, 102,000 were notes.

**Method.** Sixteen servers with 40 shards ran on one machine, with clients 4 ms away and 1 ms added to each sync. Segments are from `ss`, wake-ups from `/proc`, and frames from temporary counters, in a build with a temporary switch for most changes.
All figures are for one server and one second. **Counts are single runs on a busy machine, unless they are marked as quiet.**

## Where they came from

`farm --sessions 640 --files 5000 --rate 150` made 78,000 changes and 2,000 shared names a second in all. Neither column has the beat on links, or the last two changes of the next table.

| | With one log thread | With the links' changes too | For 1,000 changes |
|---|---|---|---|
| From mounts: data; bare acknowledgements | 483; 291 | 457; 293 | 163, then 152 |
| On trunks | 1,527; 516 | about the same | 431 |
| On the links for Raft and notes | 1,719; 846 | about 1,360; 280 | 542, then 330 |
| All segments | 5,498 | 4,522 | 1,161, then 914 |
| Wake-ups: shards | 3,223 | 2,495 | |
| Links: readers; writers | 1,979; 1,897 | 1,620; 169 | |
| Workers; the home; the log | 1,310; 448; 811 | 1,165; 403; 751 | |
| All wake-ups | 10,172 | 7,040 | 2,148, then 1,423 |

Those links carried 1,530 appends and answers for 377 commits, 160 reports for spares, 155 notes of the index, 131 heartbeats, 85 stamps and 75 bulletins. Only 20 appends had no entry. A leader already sent its entries while it synced them.

## What each change gained

| Change | By itself |
|---|---|
| One log thread (`replica-host/src/log_thread.rs`) | With 1,000 workers, the log's wake-ups fell from 3,281 to 820, and its processor time from 127 to 63 ms. A commit then took 2.5 ms, on a disk of 1.1 |
| A shard writes small frames itself, and busy links have no beat | The writers' wake-ups fell from 1,897 to 165 |
| Only the quicker follower gets entries at once (`replica/src/front.rs`) | The links' segments fell from 2,565 to 2,159, and the readers' wake-ups from 1,979 to 1,474. The notes' change was on too, but this load has few notes |
| A leader's own sync does not wake it | Not measured apart. With the last change, the shards' wake-ups fell from 3,223 to 2,376 |
| A note takes a second route only if it is a repeat, or its link is in doubt | Notes for changes across shards fell from 60 to about 20. On the real servers, second copies and their relays had been 56,000 of the 102,000 |
| One connection for both directions (`server/src/peers/sender.rs`) | The links' bare acknowledgements fell from 708 to about 280 |
| Turns of 0.5 ms in place of 2, with 2 ms between a home's writes to a trunk | Quiet, six servers: a name's median fell from 10.8, 10.6 and 10.6 ms to 7.7, 7.8 and 7.7. It **costs** 3% more segments, and 3,900 wake-ups on 11,400 |
| A byte left in the socket (`net/src/acks.rs`) | Six servers with no cap: for each data segment, mounts' bare acknowledgements fell from 0.20 to 0.07, homes' from 0.10 to 0.01, and those between servers from 0.25 to 0.16. That was a first version. With the limit on bytes they were 0.12, 0.01 and 0.16 |

Quiet, with 16 servers and `--sessions 640 --rate 100 --scratch-percent 40`, in turn. Both of the first two columns have one log thread, and neither has the beat on links.

| | Switches off | The five changes to links | And shorter turns |
|---|---|---|---|
| Segments | 7,622; 8,234; 7,771 | 6,772; 6,823; 6,811 | 7,154; 7,048; 7,008 |
| Wake-ups | 9,523; 12,430; 10,817 | 8,749; 8,644; 9,010 | 11,531; 11,452; 10,957 |
| Kernel, ms | 427; 449; 436 | 366; 339; 346 | 406; 410; 452 |
| A commit, mean ms | 3.4; 2.3; 3.2 | 2.6; 2.4; 2.3 | 2.4; 2.3; 2.9 |
| A name, median ms | 17.2; 11.4; 14.3 | 11.8; 11.0; 11.1 | 9.0; 9.1; 9.7 |

The host withheld over a core in the first and third rounds. No answer was wrong, and nobody was evicted. **The aim was half the segments and wake-ups for a change, and it was not met.**

## Why they are safe

- **The log.** A write is confirmed only after the sync of the batch that holds it, and a shard's writes join batches in their order. A shard whose write finds no room keeps it and all later ones, while other shards go on, as they did on threads of their own. Compression no longer overlaps a sync.
- **The front** changes only when a message leaves. A link keeps its order, and a commit still needs a majority. When the quicker follower stalls, one commit loses at most 16 ms, and the other then leads the ranking. The leader's own disk is ranked too, so nobody is kept waiting while that is the slowest. A shard without a crowd sends to all at once.
- **Notes** could always be lost. A link is in doubt once TCP retransmits on it, which takes 0.2 s, and a repeat takes the second route in any case. So the first changes across a newly dead link now wait for one repeat, where they waited for none. The simulator knows of a cut at once.
- **One connection.** Each server still dials the other and keeps that link alive, so refusals, rosters and what counts as connected are as before. The first draft let whoever had the lower server's certificate offer a link. A copy of that server at another address would then have taken its messages. So an offer must repeat a nonce that was sent to the server's address.
- **The byte** stays only behind 16 KB or less, since it keeps its whole packet charged to the socket. It is taken at every fourth read without a write, once a second, and before a close.

## What lost, or was not built

| Option | |
|---|---|
| 32 ms for the slower follower | 3% fewer segments on those links, for twice the loss when the quicker one stalls |
| Turns of 1 ms, and 3 ms between writes | Quiet: a name took 9.6 ms, with 1% fewer segments than turns of 2 ms |
| Knowing a dead link by repeated notes alone | A full shard causes repeats too, so the second route would be in use just where it costs most |
| Raft on the trunks, with one connection for all that passes between two servers | It would spare most of the links' segments. But one thread would read it all, and clients' requests could hold up heartbeats |

**Wrong guess.** That replies to a mount gain nothing by waiting for its next answer. At a capped rate they did not: the home's own delayed acknowledgement took their place. With no cap, waiting 64 ms from when they were queued cut the other packets for each request from 2.2 to 1.6.

## What is left

- A name still takes three data segments into servers, and only gathering on trunks, which lengthens its wait, can lower that.
- A commit takes two segments, and wakes about ten threads: a reader and a shard on each side, the follower's shard again, and two logs.
- Reports, stamps and bulletins are 320 packets a second on each server whatever the load, and each brings an acknowledgement on a link that is otherwise idle.
