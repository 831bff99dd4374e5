# Through an overlay, a user's write kept setuid root

**Found by** a tester of the clients. In root's overlay with its upper layer on a mount, a user overwrote a setuid file that they could write, and their own bytes then ran as root. Truncations, `fallocate` and copies kept the bit too.

**Cause.** An overlay decides by its own caller which privileges a file loses, and passes that on with its mounter's credentials. FUSE drops the decision, and sets its own flags by those credentials.
So a write and a truncation came unflagged. The kernel's notice before a write, which is an empty setattr, was passed over.

**The rule.** What a setattr or a new ACL takes from an inode is decided by its `Sender`, which the caller's stack in `/proc` shows:

| Sender | What goes |
|---|---|
| No overlay | What the kernel's flag says, as before |
| An overlay that is copying up or making an inode | [Nothing](copy-up-drops-privileges.md) |
| Any other call of an overlay, or a stack that is hidden | What the flag says, and what the thread's own credentials may not keep |

| Other option | Why not |
|---|---|
| Take a request whose user is not the thread's for an overlay's | Root in a container has its mounter's id, and may lack `CAP_FSETID` |
| Judge each write by the thread's credentials | It costs a read of `/proc` for each write, and the notice comes first anyway |
| Take setgid away at the setattr that an overlay makes before it sets an ACL | Built. FUSE sends no request for that |
| Read the stack with the other credentials | Root's `tar` would pay at each `chown` |

**Cost.** The client core asks for the sender only at an inode that has setuid, setgid or capabilities. Such a change takes one more attempt, and a read of the stack. In a claim, each truncation and `chown` also looks at the cached extended attributes.

**Test.** `overlays::a_change_through_an_overlay_takes_setuid_away…`, which compares a mount and a job's directory with tmpfs.
