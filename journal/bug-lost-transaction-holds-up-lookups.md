# A mount that had lost a transaction waited for the store, for saved names

**How it showed.** A mount lost a rename across shards while an earlier upload was stuck. Its own lookups in that directory waited until the store was back.

**Cause.** The lost change stays in the cache until its session ends, and that first saves what came before. Meanwhile the whole directory was hidden.

**Fix.** Only the names that the lost batches use are hidden, unless those change the directory itself (`Attempt::lost_names`). Its `stat` shows it as changing, since its times and link count have the lost changes in them.
A listing still waits, as it may in any directory with unsaved changes. So does a call on a file or a name that the lost batches changed.

**Test.** `sim: transactions::a_mount_that_has_lost_a_transaction_finds_saved_names…`, and `nothing_that_follows_a_lost_transaction_shows…` for seven kinds of lost change.

**Cost.** In that state each such call reads through the lost batches.
