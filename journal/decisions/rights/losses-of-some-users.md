# What is lost from a mapping stops only its file's users

## The problem

A mount had two answers for bytes in a mapping that it could not save, and both were wrong.

- A refused write-back was a loss of the whole mount. [Any user could bring one about](../../bugs/kernel/one-user-exhausts-a-mount.md), and make the mount read-only for all.
- So [a read that stores had overtaken](../../bugs/kernel/late-read-undoes-later-stores.md) was made no loss. It failed the next `fsync`, which could be a stranger's, and the owner's then succeeded.

## The options

| | Verdict |
|---|---|
| Fail only that file's descriptors, as local file systems do | A program that never calls `msync` would write `DONE`, and `syncfs` would succeed after its first failure |
| Remove each way to have a write-back refused | Two mounts that store to pages which readers have filled can't be told in time |
| Stop the user who stored | A write-back names none |
| **Stop the users who have that file open** | Taken. The daemon knows them, and only they can have made the store or seen it |

## The design

A loss has a set of users, or is everybody's (`client/src/loss`). Both cases now go one way, which removed the list of unreported reads, the listing at each `fsync` of a directory, and a flag that only jobs heeded.

- A descriptor can change hands. So a user who has a page filled through one with `O_RDWR` counts too, and if root has opened such a descriptor the loss is everybody's.
  Root's faults don't count: the mount makes some when it reads a caller's memory, and a user could have it do so.
- A write-back is refused if one of those who could have made its stores is stopped. To take root's descriptor for anybody's there too would have let one user's loss spread to all, at root's next store.
- Root is not stopped for a descriptor that only reads, though that fails. At first it was, and a tester showed that a user could so stop root during a backup, and at root's next store everybody.
- The store that overtook a read is no longer saved. It may be the header which says that the read is there.
- Root's `syncfs` fails for any user's loss. The end of a mount and of a job rest on it.

**A store could also lose to a read** that another thread's sync was saving: the write-back left those bytes out, as it does after a `write`. A held page now knows that it is ahead of its successor until the next fill, and a write-back in between is the same loss.
That was found by reading. Its test stages it on the table of held pages, not on a kernel.

**The limit on dirty pages** needed a writable `/sys`. It is now set through a `sysfs` of the mount's own, made in a new network namespace, since all of one namespace share a superblock that may be read-only.

## Tests

`open_files::a_users_lost_store_keeps_no_other_user…`, `late_reads::a_store_to_a_page_that_was_filled_during_a_read_is_a_loss…`, `threads::a_mount_whose_sys_is_read_only…`, and the scenarios in the simulator's `loss`.
Its oracle works out for itself whom a refused write-back must stop, and its clients have three users each.

## What is left

- A user can stop another, but for root, who has the first one's file open, even only to read.
- A program that has another user's descriptor and makes no fault is not stopped, unless the opener is root. Nor is a setuid helper that publishes for a stopped user.
- The next mount in that place inherits the loss for everybody.
