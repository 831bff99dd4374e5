# A path through a directory waits late in an outage of the store (open)

**How it showed.** `behind_the_store::a_change_that_waits_for_the_store_holds_up_no_lookup…` failed in 3 runs of 5 in starved guests with Linux 6.18.

**To bring it about,** on Linux 7.3 too, start two mounts with `--small-write-bytes 0`. Recall timeouts of 5, 60 and 900 s all show it. One makes and saves a directory with some files, and writes four more there once the store is away.
The other begins to remove, rename, overwrite and make those four names, and waits. From about 45 s later, its `stat` of the directory waits too, and so does every path through it. No wrong answer was seen.

| Pause before each lookup | The lookup that waits |
|---|---|
| 0.6 s | The 73rd |
| 1 s | The 45th |
| 2 s | The 23rd |
| 3 s | The 15th |
| 60 s | The first |

**What is known.** The call waits in the client core, for the lookup of the directory in its parent. No thread has a directory's lock. The cause is not traced. The only limit of 45 s that a search found is `SHORT_WINDOW` in `liveness/src/watchdog.rs`.

**Wrong guesses.** That the mount's look at the caller's path gave up after 2 s: the slowest took 0.12 s. That it depends on the kernel, or on the number of lookups. Pauses of up to 12 s at each step of the test, and stops of each process, found nothing.

**Next.** Write it as a scenario of the simulator, which would give the expected failure and show what the query waits for.
