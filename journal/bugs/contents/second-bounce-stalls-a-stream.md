# A batch that bounced twice stalled its stream

**Found by** a tester of the core. A cut of 17 s and one reset left `fsync` hanging on a healthy cluster, and a reader then evicted the mount.

**Cause.** At each bounce the leader drops the session's batches that wait to be vetted, and counts on the client to send them again. A replayed batch can bounce a second time. The client took that for no news.

**Fix.** The client goes back to that batch at every bounce. Repeats cost nothing, since the shard drops them.

**Test.** `stream::a_batch_that_bounces_again_is_sent_again_in_its_new_form`.
