# A server took the right store for an old copy

**How it showed.** Found by a tester of the servers, before any release. An unreadable object in `marks/` was deleted, as the guide said. Or a server had started once on a copy of the store. Only `accept-store` brought it back.

**Cause.** That object was [its stamp](bug-old-copy-of-the-store.md). An override did the same, since it gave its replacement the number 1.

**Fix.** The replacement has a later number. The guide has the object emptied, not deleted.

**What is left.** A server that has written to a copy still needs `accept-store`, as `status` and the guide now say. It may have shelved bytes there.
To let its peers' stamps outweigh its own would also admit a disk from a time that a restore has given up, which sees just the same.

**Test.** `server: marks::tests::marks_that_replace_unreadable_ones_stand_for_their_stamp`
