# One user stopped all expiry on a shard, or made trees that root could not remove

**Found by** a tester of whole trees.

**How it showed.** A user took the `.deputy-expired-N` names of 1,024 kept trees, and no later tree went. Two sealed trees with each other's names could never be removed.

**Cause.** A tree had one name to go under. And a shard gave its server only the 1,024 trees that were due longest.

**Fix.** If the name is taken, it gets a suffix that users can't guess. So does `.deputy-left-N`. The server pages through all trees that are due. See [the rules of expiry](../../decisions/jobs/expiry.md).

**Test.** `a_tree_is_removed_though_its_name_for_that_is_taken`. The paging is shown only by the finder's script.
