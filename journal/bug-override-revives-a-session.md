# A sync after an override succeeded for a file whose pack was gone

**How it showed.** A mount had uploaded a pack, and was cut off. The shard evicted it and collected the pack. Then the disks were restored and overridden. The mount resumed its session and sent its batch. The sync succeeded, and the file gave `EIO` for good.

**Cause.** The entries that were given up had ended the session, and the mount had seen none of them. So nothing in its greeting showed the loss.

**Fix.** An override whose best log falls short of a known commit says so in its mark. The first leader that serves after it ends every session, in its first entry. That also covers a batch that points into a shared pack whose retirement was given up.

**Tests.** `no_session_outlives_entries_that_were_given_up` in the shard's `overrides.rs`, and `the_first_leader_after_an_override_is_told_...` in the replica's `eras.rs`.

**Cost.** After such an override every mount loudly loses what it had not saved on that shard, and its locks. One that is not known to lose anything ends no session. Marks have one more number, and the log one more command.

## With no override

If the disks go back within [the marks' window](bug-restored-disks-go-back-in-time.md), no server knows of it. A full store makes that window long, and still deletes.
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

**What is left.** Both need an eviction within the window, and every disk put back to before it.

- A revived session has its locks again, though others may have changed other shards under them. Nothing tells this run from a power cut, by [the same argument](bug-restored-disks-go-back-in-time.md) as for the window,
  and a power cut may lose no lock. `nor_entries_that_were_lost_unnoticed` is expected to fail.
- A batch that was prepared before the backup can't change its form, and its coordinator may commit it at any time. Its own pack is uploaded again, but no sync waits for that, and a shared pack that it points into may be gone.
  `nor_is_one_trusted_for_a_prepared_batch` is expected to fail. To send such batches with no shared bytes would cure the second, and store a copy of whatever is written beside a change across shards.
