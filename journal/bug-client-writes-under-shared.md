# Without a policy on the bucket, a client could change shared packs and marks

**How it showed.** Found by a reader of the journal. A shared pack was written again with other bytes and valid checksums. Readers got those, and only `fsck` noticed.
A false census had the collector delete a live pack, and a false mark kept a shard from starting.

**Cause.** The service decides what a key may write, and anybody can compute a checksum.

**Fix.** Servers sign all three with the keys that they have for TLS. A signature carries its certificate, so no secret is new and an upgrade has no further step.

| Object | What is signed | Why an unsigned one can't take its place |
|---|---|---|
| Shared pack, census | The header, which has a hash for each block, and the key | Its name ends in `s`, and files have that name from the log |
| Marks | The contents, and the key | None counts once the store shows signed marks, or the server's disk remembers writing some |

A hash in each extent would need no signature, but would double an extent's memory, and a file may keep only part of a chunk. Checking chunks against the pack's list fails for the same reason, once it is compacted.

**Cost.** A shared pack is 0.8% and 768 bytes larger, and a reader hashes what it fetches. Its first read of a pack takes a second round trip, as does each inspection. Damage to the header now spoils all of a pack until it is mended.
The credentials can't be replaced by another authority's. After an upgrade, each known tree is uploaded twice more. None of that was timed.

**What is left.** Shared packs of formats 6 and 7 are unsigned, and stay with their files. A server that signed them now would vouch for bytes that it can't check.
Whoever has the store's keys can still delete or spoil objects, add tickets and beacons, which are only names, and replace a private pack. Its certificate lets it overwrite those files anyway.

**Signing them once was designed, and not built.** Shard 0's collector would give each a signed try, and the marks would then record that no unsigned one counts. Nothing outside the store has ever held their hashes, so what was forged by then would be signed too.
A pack that one listing had missed would be unreadable for good, and so would one that is put back from an older backup.

**Tests.** `packs: forgery::`, and `server: marks::marks_that_a_client_has_written_stop_no_shard`. `a_reader_gets_no_bytes_that_a_client_has_put_into_a_shared_pack_of_format_7` is expected to fail.
