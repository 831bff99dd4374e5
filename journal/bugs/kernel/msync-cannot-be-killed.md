# Calls on a file with a mapped store could not be killed while the servers were away (half open)

**How it showed.** Found by a tester of mappings. With the servers paused, `msync`, `read` and `close` of such a file outlasted `SIGKILL` until the outage ended.

**Cause.** The page's write-back waits for a lease or a right. It has no caller that a signal could reach, and the kernel waits for that page uninterruptibly.

**Fix, if the mount still has the right to write.** A write-back that has waited for 1.25 s looks at the threads that have opened its file. If one is dying, the client core records the stores without a lease (`filesystem/src/requests/openers.rs`).
They are then unsaved work like any other. If the session lives, nobody can have read the file without recalling them. If it has ended, they are a loud loss.

| Not built | Why |
|---|---|
| Do that for every write-back | Stores that wait in their page outlast an eviction, unless another mount has changed that page |
| Answer with an error | One program's death would make a loss of an outage that costs only time |
| Answer with success, and keep the bytes in the daemon until the right comes | Another program's `munmap` would return, and other mounts could still read the old bytes. A wrong answer is worse than a late death |

**Tests.** `doubts::a_program_with_a_mapped_store_can_be_killed_while_the_servers_are_away…` and `a_killed_programs_store_is_a_loud_loss_if_its_mount_is_evicted…`.

**Cost.** After such a kill, an eviction loses that file's stores.

**What is left.** The write-back still waits if another mount has taken the right, if a lock of this mount's may have been lost, or for room while the store is away. Nor is a program seen whose descriptor another process, or a thread that has ended, has opened.
`doubts::an_msync_that_waits_for_the_servers_can_be_killed` shows the first, and is expected to fail.

**A write behind a fault (open).** A tester of the mount could not kill half of its appenders while the servers were away, if another program was loading the file's last page. The fault has that page locked, and waits for a lease. `a_write_to_a_page_that_a_fault_waits_for…` stages it. No fix was tried: to fail the fill would give the reader `SIGBUS`.
