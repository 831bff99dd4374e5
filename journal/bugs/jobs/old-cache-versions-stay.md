# Jobs left old versions of their cache behind

**Found by** a tester of limits, and a tester of plain use.

**How it showed.** With four jobs on one cache and four shards, up to a fifth of the replaced versions stayed for good.

**Cause.** Setting an expiry did not count as work, so the job's last sync passed over it.

**Fix.** It is now also a modification of the directory. So syncs wait for it, and its loss is reported.

**Cost.** A job with a cache can wait for one more commit at its end.

**Test.** `a_sync_saves_a_new_expiry` and `the_loss_of_a_new_expiry_is_reported`, in the simulator.
