# A distant mount was evicted while its batches bounced in turn

**Found by** the simulator, in seed 1000006226 at bdf1f425. The cut in that run played no part.

**Cause.** Several of the batches ahead of a recall's answer pointed into retired packs. The shard drops all that follows a bounce, so each cost a round trip of 0.9 s, and six outlasted the recall timeout.

**Fix.** At a bounce for shared bytes, the client also uploads later batches that have such bytes, up to the size of one full batch. To upload them all could take longer than its patience.

**Cost.** Those bytes may have needed no upload.

**Test.** `sim: small_batches_that_point_into_a_retired_pack…`.

**What is left.** By reading, full batches still bounce two at a time. An attempt to stage that failed in its set-up.
