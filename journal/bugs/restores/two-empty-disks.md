# Two empty disks took a shard back in time (L3)

**How it showed.** Server 2 was down while files were saved. Servers 0 and 1 were then started on empty disks, as the guide advised. The shard went on from
server 2's old log, `status` was healthy, and the files' numbers were given out again.

**Cause.** The start-up rule was content with any one intact disk. But a majority can save a change by itself.

**Fix.** A shard waits while a majority of its voters are blank or damaged (`has_forgetful_majority`). That ends when one of the real disks is back, or by an override.
A replica now also writes down that its disk is whole before it says that it has caught up. Otherwise a crash just then, and one lost disk later, would have made a needless wait.

**Tests.** `two_empty_disks_wait_until_one_that_they_replaced_is_back` in the replica's protocol tests, and the scenario `two_wiped_disks_...`, in which the oracle sees the loss without the fix.
The simulator had missed it because it harms a second disk only when the third has everything.

**Cost.** Two lost disks need an override even if the third has everything, since nobody can know that. Healing a disk takes one more sync.
