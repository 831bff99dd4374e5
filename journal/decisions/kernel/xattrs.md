# Extended attributes and ACLs

*Since this was written, [every mount has ACLs](../../bugs/kernel/acl-mask-lets-a-group-in.md), and pays their price.*

**Problem.** `setcap`, `cp -a`, `rsync -aX` and `tar --xattrs` failed or warned, 54,000 times for one source tree. A job that uses none of this should pay at most 5%.

## Why it is a mount option

A mount that answers `getxattr` at all is asked for `security.capability` before a file's first write, and again at each change of its owner or size. The kernel stops asking only after an `ENOSYS`, and then for all names.
Unpacking 2,743 of Linux's headers with `tar` took 39,850 requests without the option and 42,450 with it, which is 6.5% more (Linux 7.3, as root). Besides, whoever does not own a file has the kernel ask for its ACL.
So without `--xattrs` the mount gives `ENOSYS`, and answers `listxattr` with an empty list. The rules that protect others are in the client core, and so hold on every mount: a write removes capabilities, and a new file inherits a default ACL.

## Where they are kept

- *Beside the inodes.* A pointer in each would take 8 bytes more for every one of 850 million files. A table of the inodes that have any costs the rest nothing.
- *Under the rights that cover the mode.* Every grant and glimpse carries them all, which the limit of 4,096 bytes makes affordable. So `getxattr` asks for nothing that `stat` would not, and a holder of one name in a shared directory knows its default ACL.
- *As a record of their own,* after the inode's `Create` or `Update` in the same batch. A field in those would put a byte into every record. It says whether they have grown, so that a removal, or a `chown` that drops capabilities, works when the servers are full.
- *The access ACL is stored as it was set.* The three entries that mirror the mode are filled in when it is read. So `chmod` is as it was.

## The kernel caches ACLs with no timeout

It drops one when it asks for the inode's attributes, but not when a lookup brings them. So a lookup through another name could renew the attributes and keep an old ACL, and so could a getattr that overlaps a permission check. Each `Stat` therefore has a digest of the ACL, and a new digest puts the
inode's essentials in doubt, as a new mode does. The mount's own `stat`, which settles that, drops the ACL.

The mount's own empty `chown`, by which it settles a busy file, would have had the kernel remove that file's capabilities. So the daemon's own threads get `EAGAIN` for every attribute, which the kernel takes for none, and does not cache.

Both hazards are from the source of 6.12. We could provoke neither on 7.3: the end-to-end tests pass without these two rules, and only the first has a unit test.

### So it is not allowed to keep one

Those rules cover permission checks, which ask for the attributes first. `getxattr` of an ACL does not: it reads the kernel's copy. With no fault, a mount returned the old ACL after another's `setxattr` had returned.
A handover did not help, since it invalidates only an inode whose attributes still have a timeout.

- *Invalidate at each handover, if the kernel was told an ACL.* Cheap, but a right can also go with no purge, and a paused daemon invalidates nothing. Only a timeout covers those, and an ACL has none. Not built.
- *Invalidate before each reply with an ACL, or with the lack of one.* Chosen. `__get_acl` puts a mark in the cache before it asks, and stores the reply only if the mark is still there. An invalidation removes the mark.
  The caller uses the reply all the same, so nothing loops. It goes the way of every other invalidation, so the mount knows [which replies it may have discarded](filing-is-not-atomic.md).

The price is paid only with `--xattrs`, and has not been measured. Each permission check by someone other than the owner now asks for the ACL, and so the next asks for the attributes too: two requests for each such directory in a path.
The digest should now be redundant, and has yet to be removed.

## Tests

The simulator's reference tree has attributes, the loss of capabilities, and the inheritance of default ACLs. Its model of the kernel has no ACLs. End to end, the same commands run on a mount and on a local disk, and the trees are compared.
With `DEPUTY_XATTRS=true`, the checker sets half of its modes by way of ACLs.
