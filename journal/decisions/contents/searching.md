# Looking for bytes before uploading them: the client's side

[The protocol](stored-once.md) needs a client that hashes, asks, and points instead of uploading, without slowing `write` or `close` and without a new way to lose work.

## Seal first, and divert afterwards

A batch is sealed exactly as it was before, with records that point into its own pack. The search runs while the batch is not ready, as an upload does, so recalls,
holds, transactions and back-pressure needed no new state. If anything is found, a second copy of the records is made, in which every edit points into a shared pack or the
remainder. The original records and all the bytes stay until the batch is saved, and count as dirty until then. A bounce just drops the copy.

The cache goes on naming the batch's own pack, whose bytes the core serves from memory, and is repointed when the batch is saved. Repointing at once would have had to be
undone at a bounce, and reads would have gone to a pack that may be collected. Two things nearly went wrong:

- **Extents are also evidence.** A mapped or running file's extents are kept when its right goes, and compared with the shard's when it returns. They must be repointed
  too, or the mount takes its own write for another's, and loses the stores.
- **A bounce makes a ready batch unready,** which nothing did before. A release in the open handback would then be sealed to follow an earlier batch, overtake the bounced one,
  and get the session evicted. So a bounce seals the handback first. And an acknowledgement that is stuck behind a bounced batch is reported as an upload, so that an outage evicts nobody.

A wrong guess: restarting an upload's clock when the search ends. The age that the shard is told must restart, or a wait for somebody else counts against this client's store. But
transactions and inquiries ask whether a batch is older than they are. The simulator's audit of wake-ups found that at its seed 444. There are two times now.

## Time limits

| Waiting for | Nobody waits for the batch | A call of this mount does | Another mount does, or a listing |
|---|---|---|---|
| Hashes | No limit: uploading instead would only add to an overload | No limit | 250 ms, together with the index |
| The index's answer | 1 s, and none if its leader is overdue. For a batch of over 64 KiB, [10 s while the link lasts](../../bugs/contents/slow-answer-stores-known-bytes-again.md) | The same | |
| Somebody else's upload | 2 s | Not at all | Not at all |

A sync waits for the index, or a job that syncs often would upload everything. A recall does so too, briefly, or one `du` beside a job would do the same.
No search is made for a batch with under 1 KiB, for a short piece from the middle of a file, or on a synchronous mount. So logs and databases pay no round trip.

## Where a batch ends

A chunk that is cut in two is found by nobody. A full batch therefore stays open while one write follows on from another, and ends before any other change. That is not enough
for tar, which writes 10 KiB at a time and almost never stops at a multiple of a megabyte: a large file would lose one megabyte in eight. So the write that crosses
the boundary is split there, and its halves go in two batches. The kernel splits writes too. An append or a mapped page is never split.

Not built: writing that last piece again in the next batch. It needs no split, but makes an object for every batch, and bytes that outlive their batch.

## When a batch ends

A batch with contents used to go after 100 ms, or with the next renewal: up to an object a second for each session and shard. Now it stays open for 3 s from its first write,
unless it is full or somebody needs it. Handbacks go as before. A temporary file that lives and dies within a batch is never hashed or sent. The price is that a mount that dies
takes up to 3 s of unsynced writes with it, and that a reader on another mount more often waits for an upload.

In the farm's job most objects were still scratch files of 4 KB, which live for under a second. The 3 s ran from the first write, so the seal usually caught some later file alive.
Now a batch whose bytes have all been removed ends early, when that costs no object, and a ripe batch ends before a create instead of after it.
`scripts/bench-case farm --sessions 200 --rate 250 --files 2000 --seconds 25 --threads 4` then made 4.1 uploads for each 1,000 changes instead of 5.4 (one run each, on a busy machine).
Tried and wrong: also dropping the last bytes of a file that an earlier batch created. Another mount may have looked it up, and can still open it
(`a_file_that_another_has_looked_up_keeps_its_last_write_when_removed`).

Lingering first cost something else. When the store is away, a holder narrows its right half a second into an upload, so that saved names can be looked up. With the upload starting only at the
recall, every such lookup paid the half second, and `a_rename_across_shards_hides_nothing_while_the_store_is_away` failed. The half second now counts from the first write, though an upload always gets 150 ms.

## Measured

`cargo nextest run --workspace --no-capture -E 'test(unpacking::)'`: three real mounts, four shards, a directory store, and 6,000 files of Linux's sizes and one of 20 MiB, 123,201,503 bytes in all.
Each tar has the files in a new order. One run.

| Job | Uploaded | New in the store |
|---|---|---|
| First, tar | 123,201,503 | 123,442,711 |
| Second, cp | 0 | 123,660,127, the servers' copy |
| Third, tar, with two syncs in the middle of files | 273,760 | 276,281 (0.22%) |
| tar, with 100 syncs between files | 0 | 4,998 |
| cp | 0 | 0 |
| A revision of 1% of the files, tar, 10 syncs | 676,911 | 678,911 (0.55%) |
| The same revision, cp | 0 | 681,155 (0.55%), the servers' copy |

If a full batch ends before the write that crosses a chunk's end, and does not split it, the third job uploads 2,370,912 bytes and the store gains 2.8%. The test fails.

## What is left

- **A sync or recall in the middle of a file costs that chunk,** a megabyte at most: 140 KB on average above. So a job stays within 2% only with fewer than about one such sync for each 7 MB.
  Several programs that write at once on one mount cut each other's chunks in the same way, at most once a batch each. The remedy is to keep the first part of a cut chunk, ask about the whole
  when it is complete, and point at that if it is found. The first part is then garbage.
- After a batch is saved, bytes that were found are in no cache of the mount's but the kernel's. A build that has lost those fetches them.
- A client hashes even if nothing has been found for hours. Otherwise it could not offer its chunks.
- After a far mount's bounce, handbacks that were already sealed [wait for the upload](../../bugs/operating/bounce-holds-up-saved-names.md), though they may have nothing to do with it.
