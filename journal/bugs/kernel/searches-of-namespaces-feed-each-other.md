# Searches for mounts used up a mount's descriptors, and a removal gave `EIO`

**Found by** `three_mounts_that_shuffle_directories_get_only_true_answers`, once, beside the whole suite on a busy machine.

**How it showed.** One `unlink` failed. Two mounts logged "Too many open files", with a limit of 20,000.

**Cause.** Before some renames a mount reads the table of every mount namespace. That search opened each descriptor of a namespace that it saw in any process, and kept all until its end.
Those included the descriptors of other searches, so searches that overlapped multiplied each other's. A mount was seen with 21 for a few namespaces in a calm run, and over 130 descriptors a moment later.
The search is older than [the rule for edges](../../decisions/jobs/moves-across-edges.md), which made it show: a removal now fails if it can't list the links in `/run`.

**Fix.** A search opens each namespace once, and reads those that it has when they are over 64.

**Test.** `a_search_opens_a_namespace_once_however_many_descriptors_lead_to_it`. The exhaustion itself is not staged.
