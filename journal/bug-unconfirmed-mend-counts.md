# A shared pack counted as mended on a try that the store never confirmed

Found by reading, and shown by a tester of the operator's tools. A mend was stored but answered with 500. `fsck` passed, new files were pointed at the pack, and all gave `EIO` once the store dropped that try.

**The cause.** Checkups and inspections believed any try that they could read.

**The fix.** A writer deletes its failed mend. A checkup that needs a later try writes the pack again, so "sound" rests on a write that was confirmed to it. An inspection reads only the first try, so no new file is pointed at a mend.
The cost is one more write each time a mended pack is reported.

**What is left.** If that deletion fails too, `fsck` passes while the try is visible. By reading, a new leader also believes a shared pack's first try that was never confirmed to the old one.

**The test.** `nothing_rests_on_a_mend_that_the_store_has_not_confirmed`.
