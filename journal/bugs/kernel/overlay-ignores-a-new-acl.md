# An overlay went on checking by the mode from before an ACL

**Found by** a tester of the clients. After `setfacl` or `cp -p` in an overlay in a job's directory, `stat` showed 0600 and another user read the file.

**Cause.** An overlay copies the upper inode's cached mode when an ACL has been set, and never asks again. That reply has no attributes, so the kernel still had the old mode.
[The rule for claims](../../decisions/jobs/gates-in-a-claim.md) had just mended that in a job. On an ordinary mount the owner's bits stayed, and so did others' access if the old mode gave the group nothing, since the kernel then looks at no ACL.

**Fix.** If an overlay may be [the sender](overlay-keeps-setuid.md), the kernel is given the mode before the reply, as in a claim.

**What failed.** To save the look at the stack, a first version compared the new mode with the kernel's by `cached_progress`. Outside a claim that walks to the mount point, on the thread that serves requests, so every overlay hung as it was mounted.

**Cost.** Outside a claim, each change of an access ACL reads its caller's stack. Below an overlay it also takes a `stat` by the daemon.

**Test.** `overlays::an_overlay_enforces_the_mode_that_an_acl_sets`.
