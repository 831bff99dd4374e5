# A test's new cluster has a store lease of 45 s, whatever it has asked for (open)

**How it showed.** `behind_the_store::a_change_that_waits_for_the_store_holds_up_no_lookup…` failed in 3 runs of 5 in starved guests with Linux 6.18. Its steps fail on Linux 7.3 too, if they are slowed:

| Pause before each lookup | The lookup that waits |
|---|---|
| 0.6 s | The 73rd |
| 1 s | The 45th |
| 2 s | The 23rd |
| 3 s | The 15th |

So calls begin to wait about 45 s into the outage of the store. With a recall timeout of 5 s, all that were tried do.

**Cause,** by reading. Tests ask for a store lease of five minutes. But a leader goes by no more than its last reading of the marks has shown, and by the usual 45 s if that showed none (`replica/src/store_lease.rs`).
It reads them every 10 s, and most tests take the store away sooner. Any such test can fail if its outage lasts 45 s.

**Proposed cure.** A server reads the marks again at once after it has recorded a longer lease than its last reading showed.

**Wrong guesses.** That the mount's look at the caller's path gave up after 2 s: the slowest took 0.12 s, and no thread had a directory's lock. That it depends on the kernel, or on the number of lookups.
