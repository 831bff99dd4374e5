# A check of access never ended while another mount kept changing the ACL

**How it showed.** A script had a user set a file's ACL in a loop on one mount, while root opened the file and took it away on another. It took 45 s on a busy machine, but three minutes or over ten on an idle one. The user's mount kept a core busy meanwhile.

**How it was traced.** On a busy machine it never stalled, even with the highest priority. On an idle one it did in six runs of six, three each at fe4b623d and b937aa29. Root's `open` slept in one request, the kernel's `getxattr` for its check of access.

**Cause.** A check gets [an ACL of one moment](old-group-meets-a-new-acl.md). For that the mount asked the client core for the attributes and the ACL by turns, until the two agreed. With no right on the file each is a glimpse of its own, a round trip after the other. So the call ended only if the writer paused for a round trip, which on a busy machine it soon did. Any owner could thus hold up others' use of its file for good, root's too.

**Cure.** One call of the client core, `GetAttrAndXattrs`, gives both from one glimpse.

| Not built | Why |
|---|---|
| Take a read right after some tries | It needs a new call too, and makes the writer wait |
| Give up after some tries, and answer with the last ACL | That brings back the mix of an old group with a new ACL |

**Wrong guesses.** That root's `chown` was starved of the right to write, or the mount's other threads by a reader that follows its program. That it was new since fe4b623d, where one run had ended in time by chance.

**Test.** `xattrs::a_check_of_access_ends_though_another_mount…`. Its round trip of 50 ms outlasts the pauses of a busy machine.

**What is left,** by reading. On a mount that can't read stacks, a check can still wait while the inode's owner or group keeps changing, since the kernel must first be given those.
