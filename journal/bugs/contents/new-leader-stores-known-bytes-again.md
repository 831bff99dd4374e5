# A change of leader had known bytes stored again

**How it showed.** `unpacking::from_the_third_job_on…` failed in CI again: a `cp` of a known tree uploaded 16 MB, where 2.5 are allowed. This time the servers' logs were kept.
Shard 0's leader had handed over from a stalled disk, and got the lead back 2.5 s later. That may also be what [the earlier failure](slow-answer-stores-known-bytes-again.md) was.

**Cause.** There were three. A client gave up a search when it lost its link to the index's leader. It also gave up a question that was open then.
And a new leader called all bytes new until its collector's next round, 2 to 16 s later, told it of the shared packs.

**Fix.** A new leader lists the shared packs at once and reads their lists. Until then, for 10 s at most, it answers `Unread` and copies nothing.
A batch of over 64 KiB waits for the next leader, and asks again, for 10 s in all. A reader still ends that wait within 250 ms. The test is unchanged.

**Tests.** `sim: searches::a_large_batch_is_not_stored_again_because_the_index_gets_a_new_leader`, and `shard: sharing::a_new_leader_calls_nothing_new…`.
The test of unpacking passed 8 times of 8 with two handovers forced around its second job, and 5 of 6 with one every four seconds throughout.
In the sixth the tree was never shared: clients repeat their offers slowly, and began again with each leader. That costs an upload, and nothing else.

**Cost.** The protocol has a new answer. When shard 0 loses its leader, large syncs on other shards wait for the next, up to 10 s after the last was heard; it was 4 s. Each new leader of shard 0 lists the shared packs once more.
