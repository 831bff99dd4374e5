# Expiry removed a file from a tree whose rescue was synced

**Found by** a tester of whole trees, from a note in this journal.

**How it showed.** A reader of one file was paused while the tree's time ran out. Another mount renamed the tree and synced. The file went afterwards.

**Cause.** The server looked the tree's names up in one call, and unlinked in the next. That one waited for the file's right, and checked nothing again.

**Fix.** One call does both: `RemoveExpired` checks its route and the expiry in the attempt that removes. See [the rules of expiry](../../decisions/jobs/expiry.md).

**Test.** `a_removal_that_has_waited_for_a_file_spares_it_if_its_tree_was_rescued_meanwhile`, in the simulator.
