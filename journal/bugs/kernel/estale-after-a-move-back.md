# `mkdir` gave `ESTALE` after a directory was moved back

**How it showed.** Seed 54318623 at af270e7, and 121034487 soon after the timeouts had gone.

**Cause.** The kernel was moving a directory's dentry: for this mount's rename in the first seed, and for a lookup in the second. Another mount moved the directory back. A thread revalidated the old dentry,
which succeeds and moves nothing. The mount took that for a move that had worked, and so noted the node in the wrong place. Later it gave that node to a call which could neither move it nor start over.

**Fix.** If a lookup finds a directory under the name that its node has just left, and the kernel may have filed that move only since it asked, the node is retired. The lookup gets a new one.

**Tests.** `a_directory_that_is_moved_back_before_its_rename_is_filed_gets_an_alias` and `a_directory_that_is_found_in_its_old_place_as_the_kernel_moves_it_gets_an_alias`, in `races.rs`.

**Cost.** After a move there and back within about 50 ms, a program that is inside keeps the old node, with its `..`.

**A sibling.** In seed 123023211 the kernel dropped a directory and its parent, and both were looked up again before the child's `FORGET` came. The parent's new note listed no children, so this mount's rename of the child went unnoted,
with the same end. Now every lookup lists the child. The test is `a_rename_moves_a_directory_whose_parent_was_forgotten_before_it`.
