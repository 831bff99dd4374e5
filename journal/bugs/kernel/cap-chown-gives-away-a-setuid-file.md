# `CAP_CHOWN` alone gave away another's setuid file

Found in a comparison with ext4, which refuses that without `CAP_FOWNER`. The file lost its bit.

**Cause.** Linux counts the loss of the bit as a change of the mode, which only an owner may make. FUSE leaves the bit to the mount, which made no such check.

**Fix.** It does now (`client/src/ops/permission.rs`).

**Test.** `permissions::groups_and_capabilities_count_as_on_a_local_disk` has the two calls. **Cost.** None.
