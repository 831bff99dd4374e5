# Storing equal bytes once: the servers' side

With contents, 4,000 sessions saved 68,000 to 84,000 changes a second, against 2,900,000 with empty files. Every worker uploaded the same
source trees. Two things were wanted: bytes that the cluster has are neither uploaded nor stored again, and no lie, pause or death can make
a file read wrong bytes or none.

## The protocol

1. A client seals a batch as before, cuts its bytes into *chunks* of a megabyte at most, and hashes them with BLAKE3.
2. It sends the hashes to the *index*, in the memory of shard 0's leader (`Find`). For each it hears `Shared` and where, `Coming`, or `Unknown`.
3. It uploads what was not found as the batch's *remainder*, and sends records that point into that and into shared packs. Then it *offers* the chunks
   that it uploaded. If nothing was found, or no answer came, the batch goes as it always did.
4. When an offered chunk is asked for again, the server copies its pack to `shared/<leader>-<number>`, hashing each chunk itself. Only then is anyone sent there.
5. A shared pack of which less than half has been used or asked for in three minutes is *withdrawn* from the index. A minute later it is *retired* in the log of
   shard 0, and then of every other. A batch that points into a retired pack *bounces*: its client uploads the whole pack and sends the original records.
6. Each shard's collector writes a *census*: from one snapshot, what the shard has retired, and which blocks of each shared pack it uses. A pack that every
   census shows to be retired is deleted, or compacted to the union of those blocks.

It is safe for three reasons, each with a planted bug in `testing/sim/tests/scenarios/shared_packs.rs`.

| Rule | Planted bug |
|---|---|
| A client is sent only to bytes that a server has hashed, under a name that is written once | `TrustOfferedHash` |
| After a shard has logged a retirement, its pointers into that pack only shrink | `PointIntoRetiredPack` |
| So a census that includes the retirement is an upper bound for ever. Collection needs one from every shard, of any age | `CollectBeforeAllRetire` |

The index, the three minutes and the minute bear on cost alone. No clock, lease or lock is involved in safety.

## What the design on paper had, and this has not

These were decided by reasoning, and the alternatives were not built.

**No right to point, and no epoch for each session.** The plan was a right in the log, so that a working session's pointer is never refused. But retirement has to
pass a silent session, whose window is an hour, and so clients need the way back in any case: keep the bytes, and upload them if told to. Given that, the right only spares
a rare upload, and the minute between withdrawal and retirement does the same with no message and no state for each session. The way back is also tested
far more, since the simulator sets that minute to nothing.

**No samples, and no lists in clients.** A million changes a second are half a million files, or 16 MB/s of hashes, and one look into a table for each. Asking about
every hash finds files in any order, and leaves no cache to go stale. The price is a round trip before each batch with contents, and that work on one thread.
Private packs need no list either, and their format is unchanged.

**No table of shared packs in the log.** The store's listing is that table, and a pack's list of hashes is at its own start, where a new leader reads it.
The log holds only the retired set, as "all before this name, except these". That is as large as the live set, and covers names whose writes
failed or have yet to land.

**No messages between collectors.** Since any census will do, they go through the store. Shard 0's tells the others what to retire and what to count.

## Details that matter

- **The remainder has a name of its own.** If the whole pack replaced it after a bounce, a late duplicate of the first write could put the short one back.
- **A second sighting is enough, even if the first pack is gone.** A job that unpacks, syncs and removes leaves nothing to copy two seconds later. So the
  index remembers hashes past their packs, and a pack with a repeated hash is copied as soon as it is offered.
- **Being asked for counts as use,** or short jobs would never show in a census. Each chunk counts once, so that one popular licence file can't keep 8 MB alive.
- **A census counts only packs that are in the store, up to their greatest size.** A client may point anywhere, and must not make collectors allocate for that.
- **A shared pack's name fits where a private one's did.** An inode is still 80 bytes.

## Damage

A corrupt shared pack used to spread: every new file with those bytes was pointed at it. Now a reader, `fsck` or the index's own scrub names a suspect, and the index's server
reads it through. It takes nobody's word, so a lying client costs one read at a time. A damaged pack is retired without the usual minute, which does two things: batches on their way bounce, and
the knowledge outlasts an election.

Mending was nearly free. The damaged chunks are no longer found, so the next job uploads them, and they are copied to a new shared pack at once. The old one is then written again from its own
intact chunks and those. **It is written whole and exactly as at first, or not at all.** So it is no different from a late duplicate of the first write, which collection already allows for. A partial
repair was rejected: it could overwrite an operator's restored copy, or make a fault of one read permanent. Repointing the files instead would need a walk of every shard and the right to write each file.

## An election between two jobs

A test once found that two jobs had left part of a tree unshared. We guessed at a search that had timed out, or at the test's short grace, and made the test ask again. Both guesses were wrong. The servers' logs of that run show
shard 0's leadership moving to its preferred server 1.4 s after the start, during the first job. The new leader had not heard the earlier offers, so for those packs the second job was the first.

Now a client keeps its last 256 offers, and repeats them to a new leader, one with each renewal. All at once, 4,000 clients would have held shard 0's thread for seconds. Keeping the sightings on followers too would treble
their cost and still lose them at a restart. The test asks once again, and another restarts every server between the jobs.

## Measured

On `deputy up --shards 4 --mounts 2` with a directory store, `cp -r` and a sync of 400 random files of 50 KB, on each mount in turn, left 20,051,515 bytes in the store after
the first job, 60,152,670 after the second, and the same after the third. The second job synced before the copy was ready, and so uploaded too.
All three trees were then removed, and 278 s later the store held only its marker. That was one run with the default grace, on a busy machine; 240 s of it are timers.

Random seeds find the planted bugs too (`DEPUTY_PLANTED_BUG=NAME deputy-sim --count 400`): `TrustOfferedHash` in 47 of 400, `CollectBeforeAllRetire` in 15, and
`PointIntoRetiredPack` in 2. About half of all seeds share and collect a pack, and one in 25 bounces a batch.

## Wrong guesses

- The simulator's first liar offered somebody else's pack under false hashes. That pack was on offer already, so the index ignored the lie, and the planted bug
  went unnoticed. The liar now uploads a pack of its own.
- A batch was to be made late by cutting its client from one leader. The shard moved its leadership to where the client could reach it, and the batch was never late.
  So each scenario now requires that some of its runs bounce a batch.

## What is left

- The index is on one thread. If that is too little, each shard's leader can keep the hashes that fall to it, at the price of one question to each.
- It remembers the last half million to a million chunks that are not shared, and shares at most four million: about 100 bytes each. A tree that comes again only after a million
  other new files is a first job again. So is one whose shared packs nobody has used for `shared_pack_grace`.
- The first job's private packs stay until its files go. So a known tree is in the store two or three times, however many jobs have it.
- Each retirement logs the names of all live shared packs, and each census has a bit for every block of them: 32 MB for a terabyte, which is about the limit.
- No shared pack is collected while any shard has no leader, and each new leader of shard 0 starts the three minutes again.
- Files that were saved before a shared pack was damaged are unreadable until those bytes are uploaded again; [no later file is pointed there](../../bugs/contents/sync-rests-on-a-lost-shared-pack.md). A leader that is new since then learns of the damage from the next reader or `fsck`,
  and can mend the pack only if its list is intact. Nothing scrubs a pack that nobody is being sent to.
- A new leader learns of private packs only from the mounts that wrote them, and of the last 256 of each.
- In `fsck`, each shard reads and counts every shared pack that it uses, so those are read many times over.
- An override that gives up committed entries may give up a retirement. The other shards' censuses could restore it.
- Adding a shard, or moving a file to another, must bring the retired set along first.
- Nothing in Deputy stops a client with the store's keys from writing under `shared/`, any more than from deleting packs. That takes a policy on the bucket.
