# A check of access joined an old group with a new ACL

Found by a tester of the clients.

**How it showed.** Root took a file through four states, each of which refused a user: `group::---`, `chgrp` to the user's group, `chgrp` away, `group::rwx`. On another mount, about 2% of that user's calls succeeded, `open` for writing among them.
As many were refused when every state allowed them.

**Cause.** The kernel asks for the attributes, and then for the ACL. It reads the inode's group only after that reply. The client core's own check trusts the kernel's if the state has come back, and `access`, `chdir` and `opendir` have none.

**Fix.** A check gets an ACL that decides alone (`acl_for_check` in `filesystem/src/requests/xattrs.rs`). It is made from one moment's owners, mode and ACL, and has the owner and the owning group as named entries.
An inode without an ACL gets one too, since the kernel would join the old mode with a newer group. The thread's stack tells a check from a program's `getxattr`.

| Not built | Why |
|---|---|
| Answer with the ACL that went with that thread's getattr | Another thread's getattr can bring the kernel a newer group meanwhile |
| Do this only if something has changed | The change can come after the reply, while the caller waits for a processor |

**Tests.** `xattrs::a_group_gets_no_access_by_an_acl…` and `a_user_keeps_its_access_while…`.

**Cost.** Two reads in `/proc` for each inode on a path that the caller does not own.

**A bug that the fix brought,** found by a tester. A caller whose stack could not be read got that ACL if its owners had changed, even from `fgetxattr`. A signal was enough to spoil the look.
Now the mount looks again, and only a check that it has seen gets one. The test is `xattrs::a_program_reads_back_the_acl…`.

## Hidden callers

A mount that can't read stacks can't tell a check from `getfacl`: both ask for a page's worth, and `fstat` then `fgetxattr` sends just what a check sends. So it still had the mix, in 2 to 4 tries of each run of the tests below.

**Fix.** Such a caller gets the stored ACL, and the kernel's owners are made to fit it (`kernel-cache/src/checks.rs`). The reply is held until the kernel has the owners of that ACL's moment.
Until its thread has run, a reply with other owners waits, or is discarded. An inode without an ACL gets its mode as one, if the ACL has gone or both mode and owners have changed since that thread's getattr.
A change by the thread itself shows that its checks are over. That also mends `fstat`, `fremovexattr`, `fgetxattr`, which gave such an ACL in place of `ENODATA`.

| Not built | Why |
|---|---|
| `ESTALE` if anything has changed | `fgetxattr` does not start over, and the change can come after the reply |
| Refuse ACLs on such mounts | A mode and a group can be mixed too, and other mounts' ACLs must still be enforced |

**Tests.** `xattrs::a_hidden_caller_gets_no_access…` and `a_hidden_caller_keeps_its_access…`. The wait for the thread is in `checks::tests`; no real thread was starved for it.

**Cost,** on those mounts only. A `GetAttr` of the client core's for each check by a non-owner. A starved checker holds up `stat`s of that inode after a change of its owners, and a check waits while those keep changing.
