# A sync after an override succeeded for a file whose pack was gone

**How it showed.** A mount had uploaded a pack, and was cut off. The shard evicted it and collected the pack. Then the disks were restored and overridden. The mount resumed its session and sent its batch. The sync succeeded, and the file gave `EIO` for good.

**Cause.** The entries that were given up had ended the session, and the mount had seen none of them. So nothing in its greeting showed the loss.

**Fix.** An override whose best log falls short of a known commit says so in its mark. The first leader that serves after it ends every session, in its first entry. That also covers a batch that points into a shared pack whose retirement was given up.

**Tests.** `no_session_outlives_entries_that_were_given_up` in the shard's `overrides.rs`, and `the_first_leader_after_an_override_is_told_...` in the replica's `eras.rs`.

**Cost.** After such an override every mount loudly loses what it had not saved on that shard, and its locks. One that is not known to lose anything ends no session. Marks have one more number, and the log one more command.

## With no override

If the disks go back within [the marks' window](restored-disks-go-back-in-time.md), no server knows of it. A full store makes that window long, and still deletes.
To end all sessions at each cold start would cost every mount its unsaved work at a power cut. So a session goes on, and this is what its mount took for granted:

| | What lost entries can have done | Now |
|---|---|---|
| A pack that it has uploaded | Collected or compacted it | The mount keeps the bytes until the batch is saved. A welcome names its era, and in a new one they are uploaded again |
| An upload that is under way | The same, if only the store's answer is late | It is made again when it ends |
| A shared pack that it was sent to | Retired and collected it | The batch uploads its whole pack, as after a bounce |
| A batch that the shard has prepared | Been the promise itself. The coordinator then committed, and the batch was prepared anew for ever, or taken for saved when the session ended | The greeting says when the last was prepared. If that moment is gone, the session ends with a loss |
| Resident bytes | Nothing: they travel with their batch | |
| Rights, pins and numbers | Given them to others | Those sessions had answers that are gone, and end. The shard's own tree agrees with the revived one |
| A lease | Nothing: it has run out | |

**Tests.** `a_batch_goes_to_a_new_era_…` and the three after it in the client's `session/tests.rs`, `no_shared_pack_from_before_an_era_is_trusted` in `stream/tests.rs`, and `a_client_is_told_if_the_shard_has_lost_a_batch_…` in the shard's `overrides.rs`.

**Cost.** Uploaded bytes stay in memory until their batch is saved, and count toward the 128 MiB at which writes to that shard wait. After a cold start, each unsaved batch with such bytes is read back, or uploaded again if it is not whole.
So it waits if that mount can't reach the store, and so does whatever the mount had given back since, with all that it gives back later. One that had shared bytes shares none, and waits for a store that is full. Greetings, welcomes and `Prepared` are a few bytes longer.
`sim: a_sync_of_what_has_been_uploaded_needs_no_store_after_every_server_has_restarted` shows that wait, and is expected to fail. Without it a sync could rest on a pack that is gone.

**A first attempt** wrote every such pack again. After a plain power cut with a full store, the sync then hung. So did other mounts' calls on saved files, if a handback had been sealed behind the batch.
`a_pack_that_the_store_has_confirmed_…` in the client and `a_pack_that_is_still_whole_…` in the packs' `faults.rs` show the cure.

## A transaction that had been aborted

Found by reading. A batch was prepared before the backup, and its commit never arrived. The lost entries evicted the mount and aborted the transaction, and its packs were collected.
The revived mount sent the commit at once. Its own pack was uploaded again, but no sync waited for that, and a shared pack could not be. If the participant had kept its disks, half of the change was saved.

**Fix.** Only the mount can commit, and it hears of the coordinator's new era first. It then holds the commit again, greets each participant anew, and waits for a new promise.
A participant in a new era is sent its batch only when the pack is known to be whole. A batch that is to be prepared shares no bytes, so it never has to change its form, and a welcome need not say that it is prepared.

**Tests.** `nor_is_one_trusted_for_a_prepared_batch` in the client's `stream/tests.rs`. In the simulator's `transactions.rs`, `after_a_cold_start_a_transaction_commits_only_when_…` and the one after it.
The seeds can't find this, since no history is given up in them.

**Cost.** What is written on a participant while a transaction is open is stored again though the cluster has it, and waits for a full store. After a cold start an undecided transaction takes two more round trips,
and waits for its participants, and for the store if they have a pack. So does what the mount has given back behind it. If a participant has ended the session, a commit that never arrived is now a loud loss. The protocol's version is 6.

**Not built:** to collect nothing that is newer than the marks. A full store takes no marks, and only collection makes room in it.

## What is left

A revived session has its locks again, though others may have changed other shards under them. It takes an eviction within the window, and every disk put back to before it. `nor_entries_that_were_lost_unnoticed` is expected to fail.

No rule gives all of these: (a) a dead holder's lock moves on while the store takes no writes; (b) a power cut takes no lock from a healthy mount; (c) no mount goes on with a lock that another has had.
Take [the two runs](restored-disks-go-back-in-time.md) of the window, and cut the holder off from *t* to *u* in both. In the first the power fails at *t*, and by (b) the holder goes on.
In the second, by (a), another mount takes the lock, and then ends. At *u* the disks, the store and the holder are the same in both, so it goes on there too, against (c).

To give up (a) makes every wait for a dead holder's lock last as long as the store is away or full. To give up (b) makes each power cut a loss on every mount that has a lock.
To end only the sessions that were being asked for something at *t* does that to healthy mounts too, and misses those that were asked later.
