# A seal cached almost nothing for a user who did not own the tree

**Found by** a tester of claims. A warm `stat` took 3 µs for the owner, and over 500 µs for another user.

**Cause.** For anybody else the kernel reads an ACL in each check. The mount keeps it from caching those by invalidating the inode, and did so in a sealed tree too.

**Fix.** The kernel keeps the true ACL of an inode whose attributes it keeps. Each invalidation of those drops the ACL too.

**Cost.** None.

**Test.** `a_kernel_keeps_a_sealed_tree_and_its_acls_for_a_user_who_does_not_own_it`.
