# A reader that was back from a forfeit got no new sizes

**How it showed.** Found by a tester of dropped sessions. A mount's link failed between a recall and its answer. Long after it was back, another mount's synced appends did not reach its kernel: copies stopped short, and loads gave `SIGBUS`.

**Cause.** The client counted its watch as known once it was queued, and so did not regain that file. But the writer had got its right by the forfeit, before the watch arrived, and knew of no watcher.

**Fix.** After a forfeit every watched file is regained (`suspend_watches` in `client/src/handles/mod.rs`). That brings the size, and the writer hears of the watch with its next grant.
Regaining only those whose watch is unsaved would not do: it may be saved between the forfeit and the news of it.

**Test.** The client's `a_file_is_regained_after_a_forfeit_although_its_watch_had_been_sent`.

**Cost.** After a forfeit, one query for each open file of that shard, and one recall for each that another mount writes.
