# A sealed tree's removal could be refused for good, or have its batch refused

A removal begins with the *doom*: the top is renamed to `.deputy-expired-N`, and then marked. Both faults were found by reading that step.

**A tree that had that name already could never be removed.** The rename onto itself gave `EEXIST`, to root too, and nothing else can rename a sealed tree. A remover that dies between the two records leaves a tree so. So can its owner, by a rename before the seal, which showed it on real processes.
Now the doom of such a tree checks the permission and makes the mark alone. Test: `a_sealed_tree_that_is_aside_already_can_be_removed`.

**On a full shard, the mark was sent without asking for room.** Only the rename asked, and only if the new name was the longer. So for a tree with a long name the shard refused the mount's batch, as it does for a client that ignores `ENOSPC`.
Now the doom gives `ENOSPC`. Test: `a_full_shard_refuses_a_doom_and_evicts_nobody`, in which the simulator reported that refusal before the fix.

## What is left

- A sealed tree can't be removed to make room on a full shard, though any other can. The seal would have to take the room for the mark and the name, as an expiry pads its attribute.
- The rename failed if something else had the name. [That is mended.](taken-name-stops-expiry.md)
