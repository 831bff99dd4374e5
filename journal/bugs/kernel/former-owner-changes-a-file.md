# S1: a former owner changes a file

**How it showed.** Root gave a user's file to root on one mount. On another the user could still make it setuid, set its ACL, make names in a directory of mode 700,
or remove somebody else's file from a sticky directory.

**Cause.** Only the kernel checked. For a call on a descriptor it goes by what it last stored, and any call may then wait for its right while the owner changes.
Dropping setuid bits had the same gap: it was a `stat` and a `chmod` ahead of the write, so it could undo another mount's `chmod`, or miss one.

**Fix.** Each operation of the client core checks in the attempt that carries it out (`client/src/ops/permission.rs`): changes, `open`, lookups and reading a user's attribute.
Privileges go in the same attempt as the write. If the ids in the request do not settle it, the core says so, and the mount calls again with what `/proc` has: groups,
capabilities and the ids of the user namespace. The kernel's check stays, so a call must pass both.

**Why no judge saw it.** The oracle had no rule for owners. It has now (`oracle/tree/owners.rs`), for callers that are not exempt. The random workloads' callers still are.

**Tests.** `sim: owners` takes the inodes away while each kind of call waits, and races users with `chown`. `permissions` does so with descriptors on real mounts, and compares
eleven kinds of caller with a local disk.

**Cost.** A call that needs a supplementary group or a capability goes to the core twice, and reads up to four files in `/proc`. So does root's on other users' files.

**Left.**
- The kernel refuses a *new* owner's `fchmod` by its old attributes. From `chmod_common` through `fuse_setattr` to `setattr_prepare` it makes no request, so the mount can't be asked. Nor can it tell the kernel ahead:
  it gives up its right before the new owner is chosen, and a stopped mount says nothing. `fuse_do_setattr` skips that check only without `default_permissions`, and `FUSE_POSIX_ACL` forces that option on.
  Without both, nobody could check a caller whose groups are unknown. `a_new_owner_can_change_the_mode_through_an_old_descriptor` is expected to fail.
- Callers outside the mount's PID namespace had that bug too, and lost their capabilities. They are now [refused](callers-without-an-id.md).

**The fix broke overlays.** Below an overlay a thread has the credentials of whoever mounted it, and `/proc` shows its own. If the two had one user id, the caller's were used: root without capabilities could not
have a file of mode 0 copied up. Now the kernel's verdict on a lookup, an `open` or the reading of an attribute holds if the inode's owners, mode and ACL are still those that the thread was last told (`kernel-cache/src/gates.rs`).
That costs a map entry at each getattr. `an_overlay_reads_its_lower_layer_with_the_rights_of_its_mounter` failed before; `the_verdict_of_the_kernel_holds_only_while_what_it_went_by_stands` has the other side.

**Unknown groups.** Those of an overlay's mounter can't be read, nor those with which io_uring or a server in the kernel acts for a user. Such a caller was taken to be in any group that the call needed, and so could gain a group's access in a race.
Now that holds only at an inode that is as the kernel has just checked it, for which the mount keeps each thread's last three. `a_caller_whose_groups_are_unknown_gains_nothing_by_a_race` failed without that,
and `…_can_make_the_changes_that_they_allow` guards against refusing too much. The cost is that a true member gets `EACCES`, or loses a setgid bit that it asked for, if another mount changes the inode's owners, mode or ACL in mid-call.

**Compared with ext4** in about 6,900 random cases (20 kinds of caller, 50 calls, any mode, ACLs), nothing more was refused. One thing more is allowed: `CAP_CHOWN` without `CAP_FOWNER` can give away another's setuid file, which loses the bit.

Seed 971 failed after this fix, for [another reason](../rights/short-cut-outlasts-the-patience.md).
