# A server took the right store for an old copy

**How it showed.** Found by a tester of the servers, before any release. An unreadable object in `marks/` was deleted, as the guide said. Or a server had started once on a copy of the store. Only `accept-store` brought it back.

**Cause.** That object was [its stamp](old-copy-of-the-store.md). An override did the same, since it gave its replacement the number 1.

**Fix.** The replacement has a later number. The guide has the object emptied, not deleted.

A server that finds its own stamp but not those of two peers knows that it is on the copy. It then goes back to the stamp that it started with, unless it has put files' bytes there. It looks within 1.5 s of a peer's new stamp.

**What is left.** One that is stopped before that, or has only one peer, still needs `accept-store`.
To let its peers' stamps outweigh its own would also admit a disk from a time that a restore has given up, which sees just the same.

**Tests.** `server: marks::tests::marks_that_replace_unreadable_ones_stand_for_their_stamp`, and `stamps::tests::`, of which `a_server_that_has_left_a_copy_before…` is expected to fail.
