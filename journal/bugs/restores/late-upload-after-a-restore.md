# A late upload replaced a saved file after servers and store were restored

**How it showed.** The store went away while a mount had an upload. Servers and store were restored from one backup, and that mount stayed, against the guide's advice. Another mount saved a file.
Within 20 s it had the first mount's bytes, and `fsck` found nothing wrong.

**Cause.** Eras are counted in the store, so the same one began again, and both mounts' first packs were `0/65537-1`. The old upload's retry landed as a later try of the new pack, and the collector kept that one.

**Options.**

- To cancel uploads when a session ends is too late: the store may be back before any server.
- To retry only under a lease would stall uploads in each election, and a frozen mount's write would still land.
- Ids of sessions have 32 bits, which is [too few to spend on dates](one-backup-started-twice.md).
- Numbers of batches have 58. This is used.

**Fix.** A session's watermark starts at the microsecond at which its era began. An earlier history's session could reach that only with a million batches a second. A clock that has gone back collides only by chance.
The first era keeps 0, since any start from a backup begins another.

A second bug lay behind it. The old mount's greeting was refused, as its session's id was another certificate's, and it repeated that for good. It now takes the session for ended.

**Tests.** `recovery::no_pack_gets_a_name_again_…` and `recovery::a_mount_whose_session_id_another_has_got_…`. The simulator's servers give no dates, so only real processes have such numbers.

**Cost.** After the first cold start a batch's number takes eight bytes where it took up to three: in messages, the log, and each extent of a checkpoint. Its size in memory is the same. That is not measured.

**Shared packs** were left out at first, since only servers write those. But an old mount's waiting read could get the new pack's bytes. To fail such reads at the news of an era is too late, as above.
So a leader numbers them from the same microsecond on, and the old read finds no pack. The test is `two_starts_from_one_backup_give_no_shared_pack_the_same_name`.
