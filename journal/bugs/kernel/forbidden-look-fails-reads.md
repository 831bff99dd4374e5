# One writable mapping made every read fail where looks are forbidden

Found by reading [the fix for failed looks](failed-look-loses-a-read.md).

**How it showed.** The daemon had `CAP_SYS_PTRACE`, but Yama's scope 3 or a security module kept it from reading its callers. While any file was mapped for stores, each `read` gave `EIO`.

**Cause.** The mount judged by its capability alone whether it could see calls, and so allowed mappings that it could not protect.

**Fix.** As it starts, it also reads Yama's setting, and tries to read the call of the program that started it. If either forbids that, it behaves as a mount without the capability.
A child of its own would be a poor probe, since AppArmor and Landlock usually allow that one.

**Test.** `unseen_callers::a_mount_that_has_the_capability_but_may_not_look…`.

**Left.** A policy that hides only some callers still gives those `EIO` beside such a mapping. Their bytes could be lost otherwise.
