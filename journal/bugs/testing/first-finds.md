# Bugs that the checks found

Tests of purges and of the kernel's timeouts that are named here [went with those](../kernel/stale-names.md).

## A learner's log blocked every election

Found by the replica's random faults (seed 64). After a power cut no voter would stand. A learner had synced two entries that
no voter had, so every voter's floor lay beyond every voter's log. Only voters' logs now make the floor.
Test: `a_learner_with_the_best_log_blocks_no_election`.

## An overwritten membership was taken for committed

Found by the replica's random faults (seed 3463), in the fix for the bug above. A move never ended. An append replaced an
uncommitted membership entry and raised the commit index in one step, and the replica looked at its own copy of the log before
Raft had handed the replacement over. Test: `a_membership_that_is_being_overwritten_is_not_taken_for_committed`.

## A longer linger kept lone changes, and their contents, at the client

Found by the simulator's scripts for traps 20 and 22. **Symptom:** half a second after a create, the shard had not heard of
it; and a client cut off from the servers never uploaded its pack. **Cause:** every batch had been made to wait for the next
renewal, to save packets; and a batch that was held back from a silent shard was never closed. **Fix:** only a batch that follows
another in a steady trickle waits for the renewal, and a batch closes as usual once the client has given up on the server.
The scripts are unchanged.

## A listing of several writers showed a state that never existed

Found by `deputy check` with no fault at all, in 3 of 63,000 listings. Each writer marked its stream when the recall reached it and went
on, so a listing could lack one mount's unlink and yet show a later one by another mount. Each mount's own prefix held, which is all
that we had reasoned about. A listing now takes a mark only from a sole writer, and keeps others out until it is answered; several writers
must give up their ranges. Test: `a_listing_of_two_writers_shows_no_change_without_one_that_had_returned_before_it`.

## A damaged log header asked for five exabytes

Found by the `log` fuzzing target after about 17,000 inputs. The server aborted at every start, where it should have set the log
aside and fetched it. `raft-engine` has no checksum on a file's header, and skips padding by the alignment written there. We never
ask for alignment, so any is now damage. Test: `testing/fuzz/regressions/log/alignment-in-a-file-header`.

## One flipped bit made compressed bytes pass for log entries

Suspected while reading the engine for the bug above, and confirmed by flipping one bit in each byte of a log; 17,000 random inputs
had missed it. The engine keeps "this batch is compressed" outside its checksums, and panicked on a slice that was out of range. It no
longer compresses; we do, entry by entry, with the same lz4. `throughput DIR 4 4000 4 3` (test profile, load over 80) gave 5.0, 3.5
and 4.0 million changes a second before, and 4.9, 3.8 and 4.4 after. Test: `no_byte_of_a_log_is_believed_blindly`.

## `deputy who` missed a saved path (found by trying docs/OPERATIONS.md)

Symptom: on 8 shards, `who /s/tmp` right after `mkdir -p` and `syncfs` said that there was no such path, in 10 of 12 tries. The data
was safe. Cause: a directory is in use at its new shard as soon as that decides, and the operator's lookup read the empty
copy at the origin, which had not heard yet. Fix: such a lookup waits for the move. Test:
`who_follows_a_directory_that_has_only_just_moved_to_another_shard`.
## One question could make every later checkpoint unreadable

Found by reading. A range's bound may have 256 bytes, so a hostile client could ask for a *name* of 256. The right that it got
ended at 257 bytes, which encodes and does not decode: neither in a recall to another client, nor in a checkpoint, once the log
behind it was gone. The leader now refuses such a question. Test: `a_name_that_only_a_bound_may_be_cannot_spoil_the_checkpoint`.

## Shortening the recall timeout lost saved changes

Found by reading. Applying the log consulted the replica's own `recall_timeout`. Replayed under a shorter one, a waiter that had
been granted a right was turned away instead, and its saved batches then counted as oversteps. A leader with the shorter timeout
also evicted clients whose leases still ran. The timeout is now in each leader's first entry.
Tests: `crates/shard/tests/core/settings.rs`.

## A correct client could break the limits meant for hostile ones

Found by reading each of the shard's limits and asking what keeps a client under it. Tests: `testing/sim/tests/scenarios/limits.rs`.

- With more than 256 changes across shards in progress, a mount was evicted and lost its unsaved work. The next one now waits.
- Giving back 18,000 long names of one directory made a batch of 9 MB, which no server takes, so the stream stopped for good.
  The batch is now closed on the way.
- A client that was granted a whole directory forgot its rights on names there, and the shard did not. After 65,536 of those,
  lookups would have failed with `ENOSPC`. They now go back.

## A directory that another mount had moved gave ESTALE or ELOOP

Found by `deputy check`. The kernel moves its one entry for a directory only if it can take the mount's rename lock and the old parent's
lock at once, and never into a former child. Holding the answer back took the checker from 1 in 60,000 calls to 1 in 370,000, and no
further. The directory now gets a second node where the first can't be moved: see [moved-directories.md](../../decisions/kernel/moved-directories.md).
Tests: `end_to_end/moves.rs`.

## A name stayed in the kernel after the mount's own rename

Found by `deputy check`. The new name was noted for purging only if the old directory had cached names. A purge of that directory
had taken them off the list and was blocked on the rename's lock, so the moved entry kept its timeout unnoticed. The new name is now
always noted, when the rename ends. The first test written for it passed on the faulty build: it purged the wrong directory, and
removed the file, after which the kernel looks again by itself. Test: `a_rename_that_waits_through_a_purge_leaves_no_stale_name`.

## A dead mount's lock lasted 45 s

Seen in how long a test took. A waiter for a lock did not count as needing its holder, so that session lasted for the whole reconnect
window. Now 5.4 s. Test, which does not assert the time: `a_wait_for_a_lock_ends_at_a_signal_or_with_the_holders_mount`.
## A reader got `EBUSY` for a holder that was dead

Found by `deputy check`, about once in 150 faults. Any recall that outlived its deadline was taken to mean a live holder, but one that said
"draining" once and was then cut off has a later deadline. The leader now turns waiters away only for a holder that is still saying so.
Test: `a_holder_that_dies_while_draining_is_waited_out_and_the_reader_gets_no_error`.

## Two cut-off mounts cost two recall timeouts in turn

Found by `deputy check`: a lookup took 9.9 s. A mount that could send but not hear kept greeting the leader, and each greeting renewed a lease
that it never received, so its five seconds began only with the recall. A greeting no longer extends the lease.
Test: `a_holder_that_has_long_been_deaf_is_evicted_as_soon_as_it_is_needed`.
## One batch could stall every replica for minutes

Found by reading. A file's extents were one sorted array, so each edit moved all that followed it. A 3 MB batch of 500,000 edits
in falling order took 76 s to apply (machine busy), and would again at each replay; random writes to a large file drift the same
way. They now lie in leaves of 256, and the whole test takes 0.3 s. Test: `a_batch_may_cut_a_file_into_any_number_of_extents`.

## Three tables grew without bound

Found by reading; each has a test in `crates/shard/tests/core/limits.rs`.

- Decisions awaiting confirmation. A hostile client could add 100,000 with each batch, and the leader repeated all of them five
  times a second. They are now capped, and go 32,768 at a time.
- Prepared transactions. The limit was for each session, but they outlive it, and every question searched them all. They are now
  capped for the shard, and indexed.
- Marks. Each reader turned away from a holder that was held up left its recall open. Only the oldest now stays.

## A log with one batch cut out of it stopped the server at every start

Found by the `log` fuzzing target after 44,000 more inputs. The engine's checksums don't cover where a batch lies, and it panics at
the hole. Its own consistency check was no cure: it would condemn the lawful holes in the queue of rewritten entries. Log files are now
XORed with a function of the offset (`disk/placed.rs`). `throughput DIR 4 4000 4 3` (test profile, load over 100) gave 2.1, 1.9 and 2.0
million changes a second before, and 1.9, 1.9 and 2.0 after. Test: `a_batch_that_is_cut_out_leaves_no_hole`.

## Jobs piled up on their parent's shard (found by an end-to-end test on a busy machine)

Symptom: of 4,000 job directories made by two mounts, one of 8 shards got 707, which is 1.41 times the mean. The first guess, a slow
first recall, was wrong: a trace showed the unmoved ones in one run at the end. Cause: once one mount had finished, the other got the parent whole,
and no longer took it for shared. Fix: a client remembers for 30 s that it made directories in a split parent. Test:
`a_worker_that_is_left_alone_with_the_shared_parent_goes_on_spreading_its_jobs`.

## After an override, a server that woke could delete new contents

Found by reading. The surviving log issued the lost entries' session ids again, and with them their packs' names. A paused leader that
woke with the lost entries would sweep before it heard of the override, and take those packs for garbage. Inode numbers were reused
too. The first leader after an override now skips 2^22 session ids and 2^38 numbers. That is enough unless the lost entries held
more, and allows about 500 overrides of a shard. Test: `nothing_that_the_lost_entries_issued_is_issued_again`.

## Twelve bugs in the client and shard cores, found by the simulator

A seed's story changes with the code, so each is now a script in `testing/sim/tests/scenarios/found.rs`. Each script was seen to fail
with its fix taken out. The rates are those of the run that first showed the bug.

| Symptom | Cause | Fix | Script |
|---|---|---|---|
| Half of a committed cross-shard rename was missing (1 seed in 6,000) | A participant checked the client's rights again at `Finish`, after an eviction had cleared them away | A transaction in doubt is checked for rights as its session ends | `a_participant_commits_though_the_clients_rights…` |
| The same, and then an honest client was evicted for overstepping (1 in 6,000) | Another directory of the rename had relocated to the participant, which then took that effect for its own | A shard's share of the effects is fixed at `Prepare` | `a_participant_commits_though_another…` |
| `mkdir` succeeded after it had been lost (1 in 2,000) | A relocation returned the call's result whatever became of its `Create` | It waited for that batch, until calls [ceased to wait for transactions](../../decisions/shards/changes-across-shards.md) | `a_directory_that_is_lost_while…` |
| An `open` saw a removed file without its last write (1 in 3,000) | The client dropped the bytes if it had answered no recall since the file's birth. But a glimpse can be later than its mark | Only a file born in the open batch is private | `a_file_that_another_has_looked_up…` |
| A listing showed another's change, and not the lister's own earlier one (1 in 3,000) | A sole writer needed no mark, even if it was the asker | Such an asker takes the right | `a_listing_lacks_none…` |
| A lock was granted before what was written under the last one was saved (2 in 2,000) | A downgrade is a question, and overtook the stream | It waits for the writes | `a_lock_is_not_downgraded…` |
| `fsync` and `close` succeeded on a file whose lock was lost (by reading, on the trail of a false alarm) | With nothing unsaved, they needed no lease | A lock needs one too | `fsync_and_close_report…` |
| A directory's `fsync` missed a lost truncation (1 in 6,000) | `O_CREAT` on an existing file did not note its directory | It does | `the_directory_of_a_file…` |
| A wait for a lock ignored its interrupt (2 in 2,000) | The interrupt was dropped if a question was in flight | It is remembered | `an_interrupt_that_crosses…` |
| `rmdir` starved under two readers, with no fault (3 in 6,000) | Marks took in turn the two idle rights that it had gathered | A mark takes nothing that a call has claimed | `readers_do_not_keep…` |
| Renames starved in one busy directory, with no fault (1 in 8,000) | A call lost its first name while waiting for the second. Holding on closed rings through the shard's queue | After two setbacks it asks for the whole directory | `renames_in_one_directory…` |
| A healthy client was evicted after an outage (1 in 8,000) | Its patience had grown to 4 s, which it spent on each hung server in turn | It goes on after 300 ms, and leaves its greeting open | `a_client_finds_the_leader…` |
## A deaf mount still bought itself two seconds

Found by `deputy check`, once in 300 faults: listings ended 7.3 s after three holders had gone silent. A mount that no longer heard went on
renewing until it gave up on the server, and each renewal restarted its five seconds. It now has one renewal outstanding at most. The
record also shows 1 s that this does not explain, on a machine with a load of 110, where the lease clock runs slow by design. The first
form of the fix waited for ever if that one renewal went unanswered on a link that had been heard from since (simulator seed 1529).

## Unlocking was as slow as a file's locks were many

Found by reading. Each unlock copied all of a file's locks: 130,000 unlocks among 10,000 locks took 7.8 s (machine busy). Locks are now
kept in order. Test: `a_batch_may_unlock_any_number_of_ranges_among_many_locks`.

## A read gave EOF 37 ms after another mount's write (found by the checker on ten machines)

Once in a million calls, with no fault. The reader's `open` waited for the writer, and a third mount's rename over the file waited behind
it, so the grant came with a recall on its heels. The purge invalidated the inode while the getattr before the read was in flight. The
kernel discarded our answer and used the size from before the write. The first guess, an old answer that outlived a purge, was wrong:
the read took 152 us, too long for one that asked nothing. Fix: only attributes that the kernel trusts, and so has right, are
invalidated; see kernel-caches.md. Test: `a_recall_during_a_read_does_not_cut_it_short`, which failed in 10 to 13 of its 16 threads in
each of three runs before.

## Some evictions were not counted

Found by reading. To keep a greeting that timed out from counting as an eviction, the shard left out every expired session that had no saved batch and
no inode numbers. But a removal, a rename, a write and a lock need no number, so a mount could lose those and the alert stay quiet. Now only a session that
never asked for anything is left out. Tests: `crates/shard/tests/core/expiry.rs`.

## An idle shard never went back to its preferred leader

Found by reading, after `leaders_spread_and_spread_again_after_a_restart` had hung once. A replica that catches up by a checkpoint with
no entry behind it stays in Raft's probing state until the next entry, and only followers past that state were fit to lead or to be
promoted. One that holds the whole log is now fit too. Test: `an_idle_shard_goes_back_to_a_leader_that_caught_up_by_a_checkpoint_alone`.

We had guessed that this was the hang. But when that test hung again, once in 480 runs of 40 at a time on two cores, it was the test's
own fault. It stopped a server that a starting replica had not yet heard from, and the shard waited as the start-up rule says. It now
lets all replicas join first.

## A full disk stopped a server that was purging its log

Found by reading. Writes wait while under 32 MiB is free, but a purge may have more than that to move, and another program may take the
rest between our look and our write. The server then exited; nothing saved was lost. The log's files now wait for room themselves.
Test: `a_purge_and_a_write_that_find_no_room_wait_for_it_and_lose_nothing`.

## Two tests that failed though nothing was wrong

Found by running the whole suite over and over on busy eight-core machines.

- The checker blamed an `EIO` from the `fsync` of a new directory. The mount had lost a write to a file with two links 11 s before, in
  the round before, and that process had made no `syncfs` since. The checker looked back only to the start of the round.
  Test: `an_old_eviction_fails_the_fsync_of_a_new_directory_only_until_a_syncfs`.
- A server seemed to grow by 8 MB under create-and-delete. Over 160 rounds its resident memory wandered between 39 and 80 MB. Without
  huge pages and the allocator's delay in freeing, it was 6 to 11 MB throughout. The test now runs its servers that way, under the same limit.

## A name stayed in the kernel after a rename that waited to be saved

Found by `deputy check`, four times in 18 minutes on mounts with `--sync`. The new name was listed for purging when the rename was answered.
But if the right was recalled while the answer waited, the purge found nothing to do, and then the kernel gave the new name the old one's
timeout. The name is now listed when the rename begins. Three tests with one rival passed on the faulty build, since it asked too late; with
three rivals a queue forms, and 7 rounds of 10 failed. Test: `a_rename_that_waits_to_be_saved_leaves_no_stale_name`.

Reading that fix showed a gap: the name fell off the list after 1.25 s, though the rename could wait longer while another thread renewed the old
name's timeout. It now stays until the rename ends. Test: `a_purge_meets_the_new_name_of_a_rename_however_long_that_has_waited`.

## A reader waited for one slow mount twice

Found by `deputy check`, once in 580 faults: a lookup took 9.1 s. A mount that heard everything 2.7 s late answered each recall in time, and so
was granted the next right too. A client whose last answer took 1.8 s now says so, and gets no further lease until one comes sooner, unless
the shard is slow itself. The price: nobody can work over a link that slow.
Test: `a_holder_whose_packets_are_seconds_late_is_not_waited_for_again_and_again` (8.2 s before, 1.8 s after).

## After an eviction, a queue drained at 1.25 s a step

This was the second that we could not explain. Each mount had a `mkdir` waiting in the queue, which held the directory's lock in its kernel, so its
purges blocked and each handover waited out a whole timeout. Nothing is now cached in a directory where a call has been stuck for 100 ms, and
timeouts there grow back from nothing. Test: `no_answer_may_be_cached_in_a_directory_where_a_call_is_stuck`.

## Not fixed: disks that all take 2 s to sync

Seen while writing a script for the simulator. Elections then time out one after another, and the shard serves nobody until a disk speeds up.
Nothing is lost.

## Requests outlived a store's power cut by 13 s

Found by `deputy check` on separate machines, in 4 of 6 cuts of the store. It was back after 2.5 s, but what was in flight hung for 15.3 s, until
TCP's first keepalive drew a reset; meanwhile readers waited or got `EBUSY`. Probes now go every second. Only a real power cut tests this.

## A refused `open` emptied a running program

Found by pjdfstest's `open::etxtbsy`, which failed in 2 of about 50 runs. With `FUSE_ATOMIC_O_TRUNC`, the kernel has the mount truncate
first and asks only afterwards whether the file is being run. So `open(O_RDONLY | O_TRUNC)` gave `ETXTBSY`, and had emptied the file all
the same; pjdfstest noticed only when the program died of that before the kernel asked. The mount no longer takes that option, which costs
one more request for an `O_TRUNC` on a file that exists. Test: `a_running_program_is_not_truncated_by_an_open_that_is_refused`.

## The recall benchmark spoiled its own first round

Its test failed in 14 of 56 runs on busy machines, with no election. The round began while the record that ends a directory's move was still
unsent. Held back, that drew a recall from the other shard, which let every batch out. A round now begins with nothing unsaved.
With `--unflushed 200`, 44 of 160 runs had a spoiled round before, and none of 160 after.

## A renewal that TCP had held back was believed

Found by `deputy check`, once in 1,236 faults, as `EBUSY` behind a mount that heard 4.5 s late. **We first took it for cured** by the rule on late
clients above, and it came back. What fits the record: with its acknowledgements late, TCP held back the mount's next renewal. That said "draining",
and arrived half a second before the deadline. A mount whose *own* packets were 4.7 s late bought five more seconds in the same way. A renewal that took
1.25 s longer on its way than the last now earns nothing. Test: `a_renewal_that_lay_seconds_in_the_network_does_not_count_as_draining`.

## A refused write could be read back

Found by `deputy check`, once in 2,669 faults. An overwrite failed with `EBUSY`, but the kernel had already copied it into its cached pages, and that
mount went on reading it. A failed write now marks the pages stale. Test: `a_write_that_is_refused_does_not_stay_in_the_kernels_pages`.

## One blocked purge still followed an eviction

Found by `deputy check`: 6.4 s for a listing. All mounts woke at the eviction and made a directory in one that all had cached, so each blocked its own
purge for 1.35 s. Where a change must ask first, the kernel now keeps answers for half a second, and the block lasts 0.85 s. It has no test of its own.

## A checkpoint was never fetched over a lossy link

Seen at full size, at 4% loss: a follower started over whenever it missed a second of heartbeats. It now does so only for a different leader, or
when the offers stop. The fix has not been tried on such a link.

## Found by reading, and confirmed by tests

- [A batch that overstepped](../../decisions/shards/whole-batches.md) left its earlier records applied.
- With too many tombstones, the one dropped had the lowest id. So a mount that had run longest was the first to be forgotten after its eviction, and had to assume
  that it had lost everything unconfirmed. Test: `the_tombstone_that_is_dropped_is_of_the_session_that_ended_first`.
- `statfs` told shards apart by the order of their answers, and the end of a session dropped those so far. It counted shard 1 twice and shard 0 never. It now asks all at
  once, and labels the answers. Test: `statfs_counts_each_shard_once_though_a_session_ends_meanwhile`.

## Too much memory under attack, once in 16 runs of the suite on 1367715, on busy eight-core machines

- `hostile_clients_cost_bounded_memory_and_nothing_else` failed once: a server had 644 MiB resident, and 614 are allowed. Most of that is pages that
  the allocator keeps. In 24 runs each, the peak was 342 to 595 MiB as shipped, 316 to 525 with free pages kept for 1 s instead of 30, and 123 to 166
  with none kept and no huge pages. The test is unchanged, and the memory is [now bounded](../../decisions/shards/bounding-clients.md#where-the-rest-went).

## "Failed to send FUSE reply" at start-up

Seen once in 16 runs of the suite, before the mount was up. It came from the throwaway file system on which a mount proves that `syncfs` arrives. The kernel
reports the close of its root in the background, and the proof ended the connection without waiting, so the answer could come too late and get `ENOENT`.
Each of four runs of 2,000 proofs showed it, and with answers delayed by 100 ms every proof does. That file system now refuses `opendir` with `ENOSYS`, after
which the kernel sends neither the open nor the close.
