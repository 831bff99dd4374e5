# In root's overlay, a user could not make a removed name again

**Found by** a tester of jobs. `rm -r build; mkdir build` gave `EACCES` in a container that ran as a user, with its upper layer outside any claim.

**Cause.** Over a whiteout an overlay creates in its work directory, of mode 0, with the caller's id and the mounter's capabilities. The mount withholds those from a user in the machine's namespace, since [that may be in an overlay of their own](../jobs/rights-and-caches-on-a-second-reading.md#the-overlay).

**Fix.** Such a caller still gets no capability. But it has access to an inode at which the kernel has just checked it, if the owners, mode and ACL are still those that the kernel went by. In such a directory it may also replace a whiteout despite the sticky bit.
What only an owner may do is not included, since the kernel checks that by attributes of any age.

**Cost.** None.

**Test.** `overlays::a_user_makes_a_removed_name_again…`. `a_users_overlay_gives_no_right…` has the other side.
