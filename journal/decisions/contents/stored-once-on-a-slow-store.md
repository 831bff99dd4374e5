# Stored once, however slow the store is

## The problem

On 62 machines with Garage the farm uploaded 107 GB of the 284 that it wrote. One machine with a directory uploads 7. It reproduces on eight cores, with an S3 stand-in that has a real store's latency and bandwidth.

Shard 0's leader read every known chunk again before it answered. Answers took seconds, each time limit in the client turned that into uploads, and those slowed the store further.
Raising the limits showed a second flaw: a batch claimed some chunks, and uploaded none while it waited for others' claims, so batches waited in circles.

## Results

`deputy bench farm --sessions 200 --files 2000 --rate 150 --seconds 40 --threads 2 --scratch-percent 5`, one server with 8 shards, eight cores for each store. Three runs of each build, in turn. The rate is capped at 30,000.

| Store | Saved a second, before | After | Sent over new, before | After | Requests for 1,000 changes, before | After |
|---|---|---|---|---|---|---|
| No latency | 29,200; 29,100; 29,100 | 29,100; 29,200; 29,100 | 1.06 to 1.07 | 1.01 | 29 to 31 | 20 |
| 20 ms, 60 MB/s | 8,700; 8,300; 9,000 | 25,500; 25,300; 25,700 | 7.3 to 8.2 | 1.04 to 1.12 | 27 | 19 to 20 |
| 20 ms, 200 MB/s, of which 12 for shared packs | 8,500; 8,900; 8,400 | 25,100; 24,700; 24,500 | 10.6 to 10.9 | 1.04 to 1.07 | 20 to 22 | 18 to 19 |
| 150 ms, 10 MB/s a connection | 15,600; 15,700; 15,800 | 21,500; 21,900; 20,300 | 2.9 to 3.1 | 1.08 to 1.11 | 14 to 15 | 18 to 20 |

Nobody was evicted. With no latency, reads of shared packs fell from 10 GB to 0.13. These runs include the cold start: on the third store, copying the 116 MB of sources takes 10 of the 40 s.
The parts were not measured apart. In a prototype on the third store, answers from memory alone gave 25,800 and 2.4; waiting alone gave 5,000 and 1.9; and all but the cure for circles gave 4,800 and 1.3.

## A listing in place of a read

| Option | |
|---|---|
| Trust a read for a minute | Free, but a sync can rest on a pack that was deleted a second ago |
| A HEAD of each pack | A request for each pack and question. The prototype gave 23,200 |
| **One listing for all who wait** | Chosen. It must begin after the question, so the promise is that of a private pack: the store had it after the bytes were written |

Names of packs have a fixed width, so a prefix selects a thousand, and only the thousands that are asked for are listed. Listings overlap, and the first to end answers all earlier questions, which hides the store's tail.
They are 100 ms apart once eight clients ask; a lone `fsync` loop would otherwise have run at ten a second.

The stamp is logged. Otherwise a new leader would take whatever it first saw for sound, or read everything again.

What is given up: damage inside an object that is listed unchanged spreads to new files until a reader, `fsck` or the scrub meets it. At 1 MiB/s a partition, a pass over 10 GB takes 20 minutes, and longer if the packs are small.

## One uploader

"A batch that must wait claims nothing" needs one index. With several, a batch uploads its claims at once, as an advance. It may be passed more later, so it has sixteen names for those.

A claim must last on a slow store, and pass on soon from a stalled uploader. Both look the same to the index.

| Option | Why not |
|---|---|
| Pass it on after a patience | An upload of 10 s is made five times |
| Compare with other clients' uploads | Three mounts with an old key would vouch for each other for ever |
| The server writes as much, and compares | Built first. Every partition tested the same upload, and a simulated store that needed 5 s took 11.5 |
| **The server writes an eighth, and allows nine times as long** | Chosen. Where a small write takes over 0.2 s, a stalled uploader that still talks is waited for longer than a patience |

Waiting without a limit has a trap: if copies keep failing, all who wait would upload in turn. So after three letdowns nobody waits for that chunk.

A reader ends any search. At 250 ms that was most of the waste on the store with 150 ms, so it now gets up to a second if much is missing. Letting it wait for a third client's upload would have broken the recall's deadline.

## Partitions

| Route by | |
|---|---|
| The hash | Every partition reads the whole of each pack that it copies from, and a large file is scattered |
| Runs of files | A tree that is unpacked in another order is not found |
| **The length** | Chosen. It is known before the pack is laid out, so each partition copies one stretch. Files of one size all go to one partition |

Eight is a compromise: each batch asks all of them, and a tree is in all their packs. There were three to five times as many shared packs as before, though a copy now takes several offers.
One partition's core, fed its share of 20 million changes a second (68,000 questions, a million known hashes and 100,000 new ones), took 0.54 to 0.68 s for each second on a busy machine.
That leaves out decoding, and its thread also applies that shard's log.

Asking takes no session, or every mount would renew eight more leases. `Retired` kept its stored shape: another partition's horizon is the last of its packs among the spared.
Packs of format 6 belong to the first partition. They stay readable and are collected as before, but only that partition's chunks are found in them, and the rest is shared anew.

## Hashing without the copy: not done

A client hashes each byte once; the second hash was the server's. It joins a file's writes in one buffer first. GB/s for files with Linux's sizes, three runs on a busy machine:

| | Written as tar does | In two halves |
|---|---|---|
| Joined first, as it is | 2.1 to 2.4 | 2.5 |
| Each write straight to `blake3::Hasher` | 1.0 to 1.1 | 1.5 to 1.6 |
| Only the seams copied, in 16 KiB | 2.1 to 2.4 | 2.4 to 2.5 |

The crate uses wide vectors only on long, aligned input, so the copy pays for itself twice over.
