# `deputy remove` went through a directory that its caller could not search

**Found by** a tester of jobs. Behind another user's directory of mode 0744, it deleted files and printed names.

**Cause.** It checked only that it could read each directory.

**Fix.** A route takes the permission to search each directory on it. See [routes](../../decisions/jobs/routes.md).

**Cost.** The rule's.

**Test.** `a_users_removal_takes_nothing_from_below_a_directory_once_that_may_not_be_searched`.
