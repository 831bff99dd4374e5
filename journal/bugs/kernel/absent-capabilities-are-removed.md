# `removexattr` succeeded for capabilities that a file lacked

**Found by** a tester of the clients.

**Cause.** The kernel sends the same request before a write, which must not fail if another mount has just removed them. So the request never failed.

**Fix.** It gives `ENODATA` if its thread is seen in `removexattr` or its like. A hidden call still succeeds.

**Cost.** One read of `/proc`, only if the attribute is absent.

**Test.** `overlays::capabilities_can_be_removed_only_once`.
