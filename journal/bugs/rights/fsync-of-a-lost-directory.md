# `fsync` of a lost directory succeeded once the loss was accepted

**Found by** a tester of dropped sessions.

**Cause.** A loss marked only the descriptors of files, and did not count a directory as hit when a name in it was lost.

**Fix.** A descriptor fails for good if its `fsync` would have saved any of the lost work. For a directory that is all which fails, since no other request names its descriptor. A program that wants to go on opens it again.

The first fix marked only the directories of lost names. A tester of every promise then lost a write to a file, and synced its directory with success. The client does not know all of a file's names, so the second fix marked every open directory.

That was too much, as the same tester's control showed: syncs are to work again once a loss is accepted. The client knows the directory of a file with one name, since moving or linking it takes its right. The order across shards relies on the same.
So a lost change marks that directory, and all only if it is not known. A lost lock marks none. `loss::fsync_of_an_open_directory_that_a_loss_did_not_touch…` shows it, and the test before it has a file with two names.

The oracle demands the failure where a name is lost: without the fix 78 of 2,300 seeds broke that. Both judges now allow `EIO` for such a sync after the acceptance, as they did for files.

**Test.** `loss::fsync_of_a_directory_that_was_open_when_it_lost_a_name_fails_after_the_acceptance_too`, and its twin for a write.

**Left.** `syncfs` through such a descriptor succeeds after the acceptance. Its request names no descriptor.
