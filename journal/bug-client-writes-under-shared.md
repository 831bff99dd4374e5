# Without a policy on the bucket, a client can change shared packs and marks (open)

**How it showed.** Found by a reader of the journal, and staged for packs. A shared pack is written again with other bytes and valid checksums. Readers get those, and only `fsck` notices.

**Cause.** The service decides what a key may write.

**Weighed, and not built.** Readers could check each chunk against the pack's list, but a forger writes that too. Servers could sign lists and marks.
Whoever has the keys could then still delete them, put back older marks, and forge any private pack. With its certificate it may also change those same files through a mount. So signatures would take no power from it.

**What would mend it.** Clients that have no keys, and get a signed address for each object from a server. A store in a directory has no such thing.

**Test.** `packs: sharing::a_reader_gets_no_bytes_that_another_client_has_put_into_a_shared_pack` is expected to fail.
