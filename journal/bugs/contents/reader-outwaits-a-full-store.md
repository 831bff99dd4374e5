# A reader waited for a minute after a full store had room again

**How it showed.** Garage was full for 15 s. A `stat` that waited for another mount's upload ended after 60.2 s.

**Cause.** Garage never answers a write that found it full, so the upload stood still until its 60 s were over. A holder repeats an upload when one of the leader's own writes overtakes it.
But the leader has at most three under way, and those were stuck in the same way.

**Fix.** While they are, the leader writes a *scout* of 16 KiB every 2.5 s. Each that passes within 0.6 s is followed by one four times as large, up to a further write of full size (`shard/src/leader/store_watch.rs`).
To go straight to that size would pile writes up on a store that is only slow, and take its time from the upload.

**An attempt that failed.** At first scouts did not grow, and one that passed after one that had not was taken for the end of the outage. But the full Garage had 156 kB left, and took them all along.

**Tests.** `shard: store_watch::a_holder_soon_repeats…`, `a_store_that_had_room_only_for_small_objects…` and `scouts_do_not_pile_up…`.

**Cost.** One more write at a time to a store that takes over 3 s for a pack, while a reader waits. On a full Garage, a connection every 2.5 s that stays open for a minute.

**What is left.** A sync that no other mount waits for has no leader to help it, and ends with the request's own patience: 60 s, and twice that for each further try. So does a reader, if the store then needs over 0.6 s for a scout.
