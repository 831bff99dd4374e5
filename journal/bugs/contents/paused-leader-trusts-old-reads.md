# A paused leader trusted old reads of shared packs

**How it showed.** By reading. The index took its time from the leader's clock of leases, which stands still while the leader is stalled or paused. A leader that was paused for ten minutes and kept its lead, as a lone server does or a suspended machine with all of them, then sent writers to packs that nobody had read within the promised five minutes.

**Fix.** The age of a read goes by the server's own clock. Waits still go by the clock of leases, so that a stall makes no uploader look silent.

**Test.** `sim: shared_packs::a_read_of_a_shared_pack_ages_while_the_servers_are_paused`.
