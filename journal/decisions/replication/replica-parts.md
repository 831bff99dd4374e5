# A replica's parts, and its host

**Problem.** `Replica` was one struct whose fields were open to 13 files, most of which also reached into the `raft` library. Its crate held threads and files
as well, so nothing enforced that the core does no I/O.

**Choice.** Each concern is now a type with private fields, which is handed the other parts that it needs (`crates/replica/src/lib.rs` lists them). `Replica` only passes
events between them. `raft_adapter` alone names the library. Threads and the disk are in `replica-host`, and the core has the lints of the other cores.

`raft-engine` stores only protobuf messages, so the host still wraps each entry in the one from `raft-proto`. That left the format on disk as it was.

**Did behaviour change?** The parts have a queue each, so a round's messages now come out before its writes, and those before its jobs. With that order put into the old code, and
the bytes between servers left out of the hash, the simulator's fingerprints were compared for 1,500 seeds. 1,497 were the same. In the other three, a replica that had just discarded its
data used to ask its peers for reports twice in one tick, and now asks once; with that put back, they matched too.

**An entry that can't be applied** used to abort the process, and with it every shard of the server, again at each restart. Now that replica steps down and applies and saves nothing more. It
still answers its peers' requests for reports, so that they can restart, and still points clients to the leader. A panic in the state machine, as opposed to an error, still ends the process.

**The metrics' HTTP server** is `hyper`, which the S3 client already brought in.
