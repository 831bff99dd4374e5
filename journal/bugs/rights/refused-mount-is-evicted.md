# A limit on the mounts' rate evicted a healthy mount

Found by a tester of load and size. The store answered the mounts' uploads with 503, and served the servers.

**The cause.** The leader's tests overtook the upload, so it blamed the holder. Sparing that would keep readers waiting past the timeout.

**The fix.** A repeat that an S3 service refuses goes to the leader in parts of 512 KiB, and the leader writes it as a later try, as it shelves a pack. A repeat is made only when somebody waits, and mostly once the leader's own write has passed. So an outage sends little this way.
In one run of that case, the reader waited 0.16 s and nothing was lost. Before, it waited 2.3 s and the file was gone.

Commit 73338cdf has a larger cure: it also relays late uploads, on a second connection, and never evicts for the store. That was not brought over, since it replaces the rule of blame, the simulator's judgement of it, and the tests that rest on it.

**The cost.** Two more messages, and up to 32 MiB for each shard on its leader, with copies while it writes. `--memory-bytes` does not count that. A renewal may be behind 2 MiB.

**Since then,** [slow uploads are relayed too](../contents/slow-upload-evicts.md).

**The tests.** `a_mount_that_the_store_alone_refuses_saves_through_a_server…`, and `shard/tests/core/relays.rs`.
