# S7: an ACL's mask lets a group in

**How it showed.** On a mount without `--xattrs`, a group that an ACL kept out could read and write, and so could a user that it named in order to refuse.

**Cause.** The kernel went by the mode, whose group bits are the ACL's mask.

**Fix.** Every mount has ACLs, and the option governs only other attributes. They can be set there too, or `cp -a` would fail on a file that has one.

**Not chosen.** The core's own check covers `open`, lookups and changes at no cost, but the kernel alone decides `access`, `chdir`, and opening a FIFO, a socket or a device.
Showing a narrower mode would make `stat` differ between mounts.

**Test.** `xattrs::a_mount_without_the_option_enforces_acls`.

**Cost.** Every mount now pays [what the option cost](../../decisions/kernel/xattrs.md): a request for the ACL at each permission check by someone other than the owner, and one for capabilities before a write or a `chown`.
