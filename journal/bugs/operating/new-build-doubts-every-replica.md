# After a crash, a new build could find every replica in doubt

**Found by** a reader of the journal.

**How it showed.** If the log ended in a refused or prepared batch, no replica of another build would lead. The shard needed the old build, or an override.

**Cause.** [The doubt](../../decisions/replication/last-verdict.md) dates from leaders that confirmed a batch before their verdict on it was logged. No format that opens today was written by one.

**Fix.** It is gone, with the hash of the build, its reason in `status` and its kind of override. A build that refuses a *confirmed* batch still stops, at the entry with the verdict. One that alone refuses an unconfirmed one still gives way.

**Tests.** `bad_entry::a_log_that_ends_in_a_refused_batch_needs_no_operator_…` failed while its writer could still name another build. `sim: builds` shows that no confirmed batch is dropped. The tests of the doubt itself went with it.

**Cost.** A faulty build that refuses an unconfirmed batch evicts its mount, as it would for the next batch anyway.
