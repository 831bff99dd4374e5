# A slow S3 store was sent the same bytes for ever (H10)

**How it showed.** Twelve packs shared a link of 1 MiB/s. None was stored, and no `fsync` returned.

**Cause.** A whole request had 60 s, and one that is cut off starts again from its first byte.

**Fix.** A request is given up only after 60 s in which no part of it or of its answer has moved. The end of a body may sit unseen in sockets' buffers, so the next try of the same request gets twice as long, up to 16 minutes.

**Tests.** `packs: http::a_request_that_keeps_moving_is_not_given_up` and `a_request_that_stands_still_is_given_up_and_then_gets_longer`.

**Cost.** If a store keeps a connection alive and never answers, later tries take longer to give up. A dead connection is still found in ten seconds. Two crates that were built already are now direct dependencies.

**Left.** What servers do once (copying, inspecting and shelving a pack) and `fsck` still have 60 s in all. No sync waits for those.
