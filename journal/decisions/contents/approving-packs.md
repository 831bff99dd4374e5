# Approving packs, and not samples

## The problem

[The full farm sagged](index-under-a-whole-farm.md) after 950 s. A copy of the index then sent one *sample* hash for each pack that a batch touched, and every hash of a pack that was mostly dead.
That spares the index much while neighbouring files share a pack. But a shared pack holds what was new in one half second, which is a few files from each of many revisions. So once all sources have been edited, a batch of 150 files touches 50 packs or more, and up to one for each file.

The farm asks for about 800,000 hashes a second, in 5,000 batches, through 36 copies. Its sources are in about 4,000 packs.

## The options

| | Work at the index in a second, by arithmetic, at the worst | |
|---|---|---|
| A sample for each pack of each batch | Up to 800,000 lookups | What there was |
| A copy gathers its samples for 50 ms | 650,000. A copy's 1,100 hashes of that time are in about 900 packs | The first plan. Not built |
| One sample for each pack, copy and roll call | 320,000. A copy's 9,000 hashes of 400 ms are in about 3,600 packs | The second plan. Not built |
| The index tells all copies what passed each roll call | Little, but it must list packs that nobody wants, and a copy can't tell whether that roll call began after a question | Not built |
| **A copy asks for a bitmap of packs once a tick** | 10,000 packs judged, and 720 requests of 63 blocks each | Chosen |

Both earlier plans overlooked that a copy has too few questions to meet a pack twice. The gain must come from judging each pack once for *all* copies, and from handling 64 packs at a time (`proto/src/pack_set.rs`).

A copy with fewer than four open requests sends a question's own at once, so a quiet cluster waits no longer than before. Otherwise a question waits up to a tick more.
The hashes that a copy does not know still go in a question of their own. That waits for a roll call too, or its claims would lapse while a slow store kept the approval. So with fewer than eight clients, a batch that is partly known causes two listings where it caused one.

**Mostly dead packs.** Such a pack stays only while half of its bytes are asked for, and the index has to count that.

| | |
|---|---|
| Copies don't remember such packs | What there was. All their hashes reach the index |
| Each copy counts for itself | A pack of which three shards use a third each would go |
| Copies report offsets | Follows the files again, at a binary search for each |
| **Copies report a bitmap over each pack's list, every twelfth of the grace** | Chosen. The index counts as before, up to 15 s later. A place takes 44 bytes instead of 40 |

**A pack that is not approved** is *gone*, *unread*, or neither. The copy forgets only one that is gone. One that is unread, as for a new leader, costs the index no hash. Otherwise the copy asks for the hashes of that pack alone, and the index's usual rules decide whether the writer waits.
A copy also adds each leader's list of reads to the earlier ones, and the index keeps the younger of two. Before, the short list of a young leader replaced a long one.

**A slow index.** After half a second of silence, a copy used to send everything by two routes for 30 s. It now sends two pings, one directly and one with a detour, and the index answers each at once and in kind.
A slow index answers both together. Only if the direct answer is 100 ms behind do notes take detours, until a direct ping is answered again. Repeating the oldest question instead would not tell the routes apart, since its answer waits for a roll call.

## Why it is safe

The rule is that an upload is spared only for bytes that a server has read and checked in the last five minutes, in a pack that a listing has shown unchanged since the writer asked. And the collector must not take those bytes from a saved file.

1. **The place is true.** A copy learns places only from the index's answers, which come from a pack's list. No shared pack's name is used twice, and its bytes never change. The index used to look the sample up again, and so checked that for one chunk of each pack; it now goes by the name.
2. **The pack is whole.** The index approves only a pack that it sends clients to, and whose list is not empty. That excludes one that is withdrawn, damaged or retired, one that was never confirmed, and one that was compacted before an override undid its retirement. A sample excluded the last two by not being found.
3. **The listing is later than the question.** A question joins only a request that has yet to be sent. The index numbers a request when it comes, and answers it from a roll call with a higher number, which began later and listed its packs. A request that is sent again has the same questions, so any leader's answer to it will do. No two leaders of a shard use one number.
4. **The read is fresh.** A pack's approval is `Soundness::objection`, the function that judges a single hash. It is called in the event that sends the answer, and no approval is kept, by the index or by a copy. A copy answers no question that is 10 s old by its real clock, as before. A read counts for 240 s.
5. **No inherited read looks younger than it is.** Each keeps the time of the request that fetched it. Merging only chooses between two reads, and each counts only with the stamp that it had.
6. **The collector is not concerned.** An approval holds nothing, and neither did a sample. A shard takes a batch that points into a pack only if its log has not retired that pack, and the collector waits until every shard's has. A batch that is too late bounces, and its client uploads. So a report of use that is lost or late costs an upload at most.

`crates/index/tests/copies` has a test for each of 2 to 4. The simulator loses, replaces and rots a pack that a copy knows, and must notice the planted bug `TrustCopyOfIndex`, by which a copy ignores a refusal.

## Measured

**A model of the full size.** `crates/index/examples/farm.rs` in commit 8d6e0d91 runs one index with 36 warm copies and 4,000 packs of 350 chunks, of which 30 are used. They get 5,040 batches a second, each with 145 known hashes and 5 new ones.
It times the index's own events by the wall clock, without encoding or the network. These are three alternating runs of development builds, on a machine with four times as many busy threads as cores. The counts are exact, and the times are noisy. *Before* has the change of 2c2c3eda, and *after* also those of 24788af0 and 73ba8b4d.

| A batch's chunks are | Hashes for each file, before | After | Busy ms a second, before | After | The longest event in ms, before | After |
|---|---|---|---|---|---|---|
| In about six packs | 0.072 | 0.033 | 135; 81; 251 | 55; 61; 61 | 59; 30; 148 | 22; 26; 31 |
| Scattered over all packs | 0.98 | 0.033 | 1,630; 793; 986 | 95; 91; 329 | 516; 284; 267 | 42; 40; 170 |
| Scattered, in mostly dead packs | 1.0 | 0.033 | 1,720; 2,022; 1,465 | 126; 151; 536 | 377; 1,072; 372 | 45; 52; 201 |

What remains are the new hashes. The farm has more of those, about a sixth. Scattering over all packs is the worst case: the farm's batches probably touch 50 to 80.

**Real processes,** on eight cores of that machine, with one run of each. The figures are thousands of hashes a second at the index. Both builds made 45,000 changes a second, with no wrong answer. They differ by [other changes](recovering-under-a-farm.md) too.

    scripts/bench-faults --sessions 120 --shards 8 --faults none --warm-up 20 --seconds 130 --grace 18s --watch 10 \
        -- --files 2000 --rate 400 --ageing 10 --threads 4

| Second | 30 | 50 | 70 | 90 | 110 | 130 |
|---|---|---|---|---|---|---|
| Before | 4.9 | 5.7 | 6.8 | 8.2 | 8.4 | 7.1 |
| After | 4.6 | 4.6 | 4.0 | 4.9 | 4.9 | 4.6 |

So the index's work did grow as sources were edited, and no longer does. Of what is left, 1,900 are new chunks, and the rest should be from shard 0's own clients and from each copy's first sight of a chunk. The index got a fifth more questions, since requests for approval count too.
The worst second was at 88% before and at 68% after. A build and the model ran on the same cores during the second run, and the cause was not traced.

**With `--files 20000` nothing was gained.** Both builds had 8,000 hashes a second at second 120. After an election at second 130, the old one had 8,100 to 10,700 and the new one 9,000 to 12,700, which was not traced either.
A job then lasts for 140 revisions, so by arithmetic a copy sees most versions of a file only once, and its first sights are most of the work. The full farm starts over fifty jobs for each revision, the run above about eight, and this one less than one.

The warm copies and the pings were not timed by themselves. Tests count what they save: one pack's hashes instead of a whole batch's, no reads after two elections in a row, and no detours while the index is slow.

## What is left

- Each batch with a chunk that its copy has not seen still makes a question, and nearly all have one. So the index gets as many notes as before, but short ones.
- When a mostly dead pack is withdrawn, its live chunks are uploaded and shared again, and each copy asks for each once more. For the farm's first packs that is at most 300,000 chunks, or 11 million hashes in all.
- Clients of shard 0 have no copy, so all their hashes reach the index.
