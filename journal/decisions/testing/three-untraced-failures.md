# Three failures that were seen once

All three were left open at fbff7540. This checks what has been said of them since.

## `a_loss_outlives_its_mount…` on Linux 6.1

[The test was wrong](../../bugs/testing/tests-took-a-create-to-be-lost-with-its-write.md), and the code bears that out: it now writes to a saved file first, so its create is held back too.
It passed 20 of 20 runs on four cores that several other clusters were using, and once in the 6.1 guest.

## `sendfile` gave 0 in `the_end_of_a_log…`

[Two causes](../../bugs/kernel/late-answer-lowers-the-size.md) were staged and mended, and their three tests are in the tree. The test passed 20 of 20 runs under the same load.
That proves little, since two million calls did not repeat the failure before the fixes either. It is still not known which cause struck, or whether a third did.

## A check that a silent reader loses nothing

It was of two promises: a mount that is back in time loses nothing, and one that only reads is not evicted. Neither its script nor its output was kept, so **it can't be traced.** A new check was written from the promises.

A mount has two files open, and a lock and an unsaved file in a directory of its own. It is stopped for 2.1 to 5.5 s, while another overwrites one of those files and removes the other.
Then it must read the new bytes and the removed file, still have its lock, and save its file.

| Before it is stopped, the mount has | ab3137f8 | The merged tree |
|---|---|---|
| Read the files, and nobody touches them | 12 of 12 held | 33 of 33 held |
| Read them | 26 of 26 | 70 of 70 |
| Read them, and locked and unlocked one | 12 of 12 | 35 of 35 |
| Made and synced them | 13 of 13 evicted | 35 of 35 evicted |
| Read them, and made and synced another file beside them | 13 of 13 evicted | 35 of 35 evicted |

No read was wrong, and each eviction was reported. In the last two rows the mount is no reader: a sync gives no right to write back, and only a recall does.
So a check that prepares its files through the mount that it then stops breaks, unless something has recalled those rights. That is the likeliest cause, and a guess.
