# The owning group got in while an ACL was taken away

Found by a tester of the clients.

**How it showed.** Root shared a 0700 directory with one user, so that its mode showed 0770, and took that back in one call. A member of the owning group who kept trying listed it at one change in three. So it went with `access`, and with FIFOs.

**Cause.** The kernel asks for the mode, and then for the ACL. It joined the old mode with "no ACL". The mount checks the opening of a file again, but not those calls.

**Fix.** If the ACL has gone since that thread's getattr, the kernel is given one that says just what the present mode does, and goes by that alone (`filesystem/src/requests/xattrs.rs`). The thread's stack tells such a check from a program's own `getxattr`.
A second check of `opendir` would have left `access` and FIFOs, which send no request.

[A later fix](old-group-meets-a-new-acl.md) gives every check such an ACL.

**Test.** `xattrs::the_owning_group_gets_no_access_while_an_acl_that_gave_it_none_is_taken_away`.

**Cost.** On a mount that can't read stacks, a `getxattr` just after such a `stat` shows that ACL of three entries, and not `ENODATA`.
