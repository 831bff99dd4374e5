# A replica that alone refused a confirmed batch could lead without it

**How it showed.** By reading ([last-verdict.md](../../decisions/replication/last-verdict.md)). Two replicas of one build differ, by a fault of memory or a bug that is not deterministic, in a leader's last four entries. The leader dies.
If the wrong one is elected, the batch is gone, its verdicts are the standard, and the replica that is right stops.

**Cause.** Only a replica of another build doubted its refusals, since a client can cause one at will, and should not be able to stop a shard.

**Fix.** A follower keeps a digest of any refusal that no later entry has checked, and its reports show it. If it wins an election, it leads only once another replica has shown the same.
After half a second without that it gives way. The other's first entry then checks it, and stops it if it was wrong. A true refusal is on all replicas, so it costs one exchange of reports.

**Tests.** In the replica's `doubt.rs`: `one_that_alone_has_refused_...` and `a_refusal_that_two_share_...`. In the shard's `builds.rs`: `a_replica_of_the_same_build_says_what_it_has_refused_...`.

**A wait that the fix brought.** At first a replica of another build showed no digest. In an upgrade, after one true refusal, the last replica of the old build was then alone, and the others were in doubt, so nobody led.
Now any build shows it, and an override of a doubt covers the refusal too. If the new build refuses more besides, the old one is needed on two servers. Tests: `another_build_says_so_too` and `an_override_of_a_doubt_covers_...`.

**Cost.** Up to 0.1 s more for an election right after a refused or bounced batch. If only the old leader is there to agree, a handover to it fails once, since a leader keeps no digest. Nine bytes in a report.

**A checkpoint hid the refusal.** It does not keep the digest, so a replica that saved one in just those entries could lead after a restart. Now such a snapshot is kept in memory, and saved when a later entry has checked it.
To take none meanwhile would let one client's refusals make the log grow without end. To put the digest into it would let a replica that fetched it second the one that it came from.
Tests: `a_refusal_is_saved_in_no_checkpoint_until_...` in `doubt.rs`, and `a_snapshot_is_checked_by_the_next_entry_...` in `builds.rs`. It costs a follower's checkpoint a delay of a few entries.

## A batch that only the leader took

Found by reading. If it is the *leader* that differs, and confirms what all others refuse, and then dies, they agree and go on. Their log and state are just what they would be had the leader refused it too.

**Fix.** After an entry in which it has taken a batch, the leader proposes another, which carries its verdict. Until that is applied its replies wait, in order, and so do notes that rest on the batch (`shard/src/outbox.rs`).
Replicas that differ then stop at that entry, with their logs whole: a loud wait in place of a silent loss. Leases pass, and so does a recall that follows no held reply.
To hold only the sender's replies was tried too. Another mount could then read the change, and sync it.

**Tests.** `builds::so_does_a_build_that_passes_for_the_leaders` in the simulator, and two in `outbox.rs`.

**A bug that the fix brought,** found in testing. Each part of a large answer waited for a commit, so on a busy shard with slow disks a listing of 200,000 names took 8 s in place of 2. Parts now pass as recalls do. Test: `so_do_the_parts_of_an_answer`.

**Why two scenarios failed,** here and in two earlier trials.

- `fights::a_file_that_is_replaced_…` met an old race. A rename that began just before its own release was confirmed could ask for nothing ahead, and on its second attempt it no longer tried. Now a call asks ahead until it has sent its first query.
- `shared_packs::a_holder_whose_batch_has_bounced_…` needed the simulator's collectors, which come at random, to retire a pack within 3.8 s. With other draws they didn't. It now runs them itself in that time.

**Cost.** A sync takes two commits in place of one, and so does a handover of changed files. While batches keep coming, every answer waits for up to one more commit. A lone batch makes two entries.
`doubt.rs` stays, for the last entries of builds that confirmed at once.

**A wait that it lengthened.** Found while testing the fix. A transaction takes four commits in place of two, and a holder saves its moves across shards in turn. So on slow disks a reader behind them passes 5 s sooner. Nobody is evicted.
With 4 shards, 3 s of moves, and a third mount that syncs on each shard, the longest of six listings took:

| A disk's sync | Before | After |
|---|---|---|
| 0.1 s | under 5 s | under 5 s |
| 0.14 s | 4.1 and 5.0 s | 5.8 and 6.3 s |
| 0.17 s | 4.2 s | 8.6 s |
| 0.25 s | 8.3 s | 11.0 s |

No cure was tried. `patience::misses::a_reader_behind_moves_across_shards_on_slow_disks_…` is expected to fail. The simulated reader is late only from about 0.3 s, so that test takes 0.4 s: it shows the wait, and not how much of it is new.

## The doubt barred an upgrade

**How it showed.** Clusters of format 6 were killed under moves across shards, and opened with the next build. In 4 of 14 a shard never served: every replica was in doubt.

**Cause.** A batch that is not saved counts as refused, and under such a load one is often among the last entries. The remedy is to run the old build once more, but the new one has marked the disks by then. Only an override was left.

**Fix.** An entry of an older format raises no doubt. That is safe since 46539c7 confirms a batch only once its verdict is logged, and a replica that differs from a logged verdict stops.
By the same argument the doubt is needless between any two builds that do so. It stays within a format, where its remedy works.

**Test.** `formats::a_format_6_cluster_whose_log_ends_in_an_unsaved_batch_…`. The first recorded cluster had been idle for 10 s when it was killed.

## The collector did not wait

Found by the author of that fix. The collector went by what the leader had applied. If it deleted a removed file's bytes within that one commit, and the leader died, replicas that refused the removal had the file without them.

**Fix.** A survey is taken at once, and held until the log has the leader's verdict on the last entry that had a command (`shard/src/surveys.rs`). That covers a refusal too, and what a new leader has inherited. A deposed leader drops it, and its next is whole.
To take a survey only when nothing is unchecked would starve the collector of a busy shard.

**Tests.** In the shard's `builds.rs`: `the_collector_goes_by_no_batch_…`, `a_run_of_batches_keeps_no_survey_waiting_…` and `a_survey_that_a_deposed_leader_held_…`. The simulator's collectors still take theirs at once, since their rounds can't wait.

**Cost.** A round waits for up to two commits, and may add an empty entry. An idle shard logs nothing for it.

**What is left.** A batch that is accepted with different effects is not noticed; `fsck` compares the replicas for that.
