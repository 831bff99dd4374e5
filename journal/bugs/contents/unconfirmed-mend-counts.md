# A shared pack counted as mended on a try that the store never confirmed

Found by reading, and shown by a tester of the operator's tools. A mend was stored but answered with 500. `fsck` passed, new files were pointed at the pack, and all gave `EIO` once the store dropped that try.

**The cause.** Checkups and inspections believed any try that they could read.

**The fix.** A writer deletes its failed mend. A checkup that needs a later try writes the pack again, so "sound" rests on a write that was confirmed to it. An inspection reads only the first try, so no new file is pointed at a mend.
The cost is one more write each time a mended pack is reported.

If that deletion failed too, `fsck` still passed. So it now writes each mended pack again, and names its files unless the store confirms that. With a full store it therefore can't vouch for a good mend either. `--quick` writes nothing.

**The test.** `nothing_rests_on_a_mend_that_the_store_has_not_confirmed`.
