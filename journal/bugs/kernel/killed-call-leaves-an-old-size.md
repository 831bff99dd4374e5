# A killed `ftruncate` or `write` left its own kernel with the old size

**How it showed.** Found by a tester of dropped sessions. A call that made a file longer was killed while it waited to be saved. The other mount's kernel got the size. On its own mount `sendfile` and mappings stopped at the old end for good, even for bytes that the other wrote there later.

**Cause.** The kernel got `EINTR`, and so took nothing to have changed. A shard tells only the other watchers.

**Fix.** After `EINTR` or `EIO` from a setattr, a write, an allocation or a copy, a watched file's size and owner are in doubt, and a round starts with no request (`settle_after_failure` in `filesystem/src/requests/sizes.rs`). Fills wait for the size meanwhile.
Other errors come before the change is made, and need no round.

**Test.** `doubts::the_size_that_a_killed_call_has_left_reaches_its_own_kernel`.

**Cost.** One round for each such call. The kernel takes no size before it has the failed call's answer, so the old one stands for a moment after that, or until the mount has a lease again.
