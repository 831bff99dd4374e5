# A mount that had lost a transaction waited for the store, for saved names

**How it showed.** A mount lost a rename across shards while an earlier upload was stuck. Its own lookups in that directory waited until the store was back.

**Cause.** The lost change stays in the cache until its session ends, and that first saves what came before. Meanwhile the whole directory was hidden.

**Fix.** Only the names that the lost batches use are hidden, unless those change the directory itself (`Attempt::lost_names`).
A listing still waits, as it may in any directory with unsaved changes. So does a call on a file or a name that the lost batches changed.

**Test.** `sim: transactions::a_mount_that_has_lost_a_transaction_finds_saved_names…`, and `nothing_that_follows_a_lost_transaction_shows…` for seven kinds of lost change.

**Cost.** In that state each such call reads through the lost batches.

## Its times were wrong

At first its `stat` showed the present and one link, since the cached times have the lost changes in them. That is allowed only in a directory that others use. To wait would bring the first bug back, since every path through it asks.
So the cache notes a directory's times and link count before each batch that changes it, until that is saved (`cache/earlier_times.rs`). That is 56 bytes for each directory and batch.

There was a second way. A participant whose session has ended is in doubt, and calls the directory changing, to that same mount too. So the mount's first `stat` there waits for the decision.
It waits at most 2 s, since a coordinator that is down must not close every path through the directory. Until that is back the shard can't tell which times are true.

**Tests.** `a_directory_shows_the_times_and_links_that_it_had_before…` and `a_directory_that_its_own_mount_has_left_in_doubt…`.
