# `status` said "healthy" while a mount could save nothing

Found by a tester of load and size, whose store refused one mount, and by a tester of names, whose renames hung between shards.

**The cause.** Only the mount knew of its refusals, and no leader said how long a batch had been held back.

**The fix.** A mount tells its leaders each second while an upload or fetch has been failing for 3 s or unanswered for 20 s, and once more when that ends. A leader also reports a batch that has waited 10 s for another shard. Either makes `status` unhealthy.
A report that expires was rejected: renewals wake the mount, and may be minutes apart.

**The cost.** One more kind of request. Any client can make `status` unhealthy, under its own label.

**The tests.** `status_names_a_mount_that_the_store_refuses…`, `a_leader_reports_a_change_for_as_long_as_it_waits…`.
