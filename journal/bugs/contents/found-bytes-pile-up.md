# Found bytes piled up behind a slow upload

**Found by** a tester of the servers, on real processes, with a store that takes 2 MB/s.

**How it showed.** A job wrote one new file of 4 MiB and then known ones. All servers restarted 1.7 s later, and another mount listed the directory. The writer had 75 MiB to upload, and the listing had no answer after 70 s.
With files of 1 MiB and no fault, the listing took 4.0 to 8.6 s, where d7f885f4 took 0.3 to 1.6 s.

**Cause.** Since 8a235b72, [bytes that had been found never counted as a backlog](../../decisions/contents/writes-that-wait.md). But a new era has a client upload all of them that are unsaved.
The case without a fault was not traced. Probably the writer ran on while recalls cut its batches within chunks, whose halves were then new.

**Fix.** A client leaves out of its backlog only as many bytes as its latest upload shows that the store takes in a second. That counts for 5 s, and not once a batch is late.
Otherwise it leaves out up to two batches, as d7f885f4 did. While it is uploading, those hold only bytes whose search is still open. The end of an upload makes room, and wakes the writes that wait, as it did before.

These are two runs of each, on four cores of a very busy machine.

| | d7f885f4 | With the fix |
|---|---|---|
| MiB of known bytes written before the restart | 12; 12 | 12; 12 |
| Seconds of the listing after the restart | 9.5; 10.3 | 9.6; 10.2 |
| Seconds of the listing with files of 1 MiB and no fault | 0.8; 0.8 | 0.8; 1.4 |

**Test.** `sim: index_copies::known_bytes_do_not_pile_up…` has 21 batches unsaved without the fix, and fewer than three with it.

**Cost.** A writer of known bytes waits again behind its own upload, unless it has just seen a quick store. The farm was not measured with the fix. The scenario in which such a writer waits for no roll call still passes.

On 16 servers, with this fix, writes waited for the index for 1 to 3% of the workers' time, as without it, [until shard 0 changed leaders](../../measurements/twice-the-farm.md#whole-jobs).
