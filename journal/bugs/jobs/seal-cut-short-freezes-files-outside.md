# A seal that was cut short froze files outside its tree

**Found by** a tester of whole trees.

**How it showed.** A leader hung and the sealing mount was killed. A directory could then be moved out of the tree with stamped files in it, which nobody could change or remove.

**Cause.** Each shard saved its stamps by itself, so a lower inode's could be saved without its directory's.

**Fix.** A stamp on another shard than its directory's waits until that one's is saved. Claims share the walk.

**Cost.** One commit for each level at which a tree passes to another shard, at most.

**Test.** `a_seal_that_is_cut_short_stamps_nothing_that_can_leave_its_tree`, in the simulator.
