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

**Packs of formats 6 and 7** were left unsigned at first. Shard 0's collector now reads each once and writes an *endorsement*, a signed object with each block's hash, and at last a signed *roll* of the packs that have one.
Readers check from then on. A client could delete all of that, so each server remembers on its disk that the roll is written, and tells its peers, and each client ahead of its first reply.

| Other way | Why not |
|---|---|
| A signed try in place of the old one | It writes every byte again and deletes good copies. A pack that is put back from a backup, or that one listing had missed, would be unreadable for good |
| Endorsements without a roll | The same goes for a pack that was missing or wrong at the upgrade. It is now left off the roll, and read as before |
| The marks record that it is done | A client can spoil those, and a server that restarts would then sign what has been forged since |
| Readers always ask for one | Old files would wait until all is read, and for ever if the store is full |

`deputy accept-store` has the missing ones written again, since the copy may be from before them. The disks remember that too, until the store has a roll.
A tester of this fix found that whole files gave `EIO` meanwhile, and that `status` advised removing them. So a missing endorsement is damage only beside a roll. Without one, readers wait (`forgery::a_reader_waits_and_nothing_counts…`).
That costs one reading of every old shared pack, 0.8% of their size, and three more requests for a mount's first read of each. A lost endorsement spoils its pack, as a lost header does. None of that was timed.
Upgrades from both releases were run on Garage, with a reader and a killed leader during the signing. That showed that `fsck` passed a pack whose lost endorsement its server still had in memory, so it now fetches each.

**What is left.** By reading, a server that stays frozen through a restore from before the upgrade could tell the others that all is signed. Readers of old shared files then wait until the guide's steps for a lost endorsement are taken.
Nothing outside the store has ever held the old packs' hashes, so what is forged before the roll is written is signed too, if its list of hashes was forged with it. A full store puts that moment off.
To count a pack that was missing or wrong at the signing as damaged was weighed again, and not built. Whoever could make it so could as well forge it with its list, and have that signed. And a pack that is put back from a backup would be unreadable until every server had been stopped.
Whoever has the store's keys can still delete or spoil objects, add tickets and beacons, which are only names, and replace a private pack. Its certificate lets it overwrite those files anyway.

**Tests.** `packs: forgery::`, `server: marks::marks_that_a_client_has_written_stop_no_shard`, `formats::no_mount_reads_a_forged_shared_pack…` and `formats::a_copy_of_the_store_from_before_the_upgrade…`.
