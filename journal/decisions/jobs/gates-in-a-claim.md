# In a claim, the kernel's word counts only for a mode and owners that it is known to have

**Problem.** The daemon checked no permission in a claim, since every change there was taken to come through the kernel. Testers found four ways in which the kernel went on checking by old values:
[a failed removal](../../bugs/jobs/failed-removal-freezes-permissions.md), [an ACL beside a writer](../../bugs/jobs/acl-beside-a-writer.md), [an ACL after an unlink](../../bugs/jobs/acl-after-an-unlink.md) and [a new owner from `unpack`](../../bugs/jobs/former-owner-after-unpack.md).
`stat` is filled from a reply even if the kernel discards that, so it showed the new mode each time.

| Option | Verdict |
|---|---|
| The client core checks every call, as on an ordinary mount | It ends no wrong refusal, and no wrong `access` or `opendir`, which send no request. Each call by root in a user's tree would read `/proc`, and overlays, which work in a claim, would get an ordinary mount's false refusals |
| The client core checks every call while any inode is in doubt | One `unpack` would bring those false refusals to the whole job |
| A defence for each of the four | It leaves the fifth |
| **An inode is in doubt from before such a change until the kernel is seen to have it. Calls through it are checked meanwhile, and the change returns only afterwards** | Taken |

Only that one was built. Two changes have no attributes in a reply: `setxattr` of an ACL, and a tree command's. The first has the inode's lock, so no write can have the daemon's own `stat` discarded.
The second passes the lock before it begins, so that a `chmod` which the former owner has under way comes first. Afterwards it has the kernel send a setattr, whose reply is always filed.

Lookups stay unchecked. The kernel has most names without asking, and a refused revalidation detaches mounts.

**Cost.** Setting an ACL that changes the mode takes one `stat` by the daemon, as `cp -a` does for each file. A tree command makes two calls through the kernel for each change of a mode or owner, if the kernel has that inode. Other calls take one more look at a table.
