# Tests of jobs and mounts that could fail by chance

They ran 16 to 20 at a time on four cores. Every half second or so, one of each test's processes was stopped, or given the lowest priority, for 0.1 to 1.5 s.
A stop is of no use for the tests of terminals, since a shell takes it for Ctrl-Z.

| Test | Found by | Cause | Cure |
|---|---|---|---|
| `threads::stores_in_many_files…` | 2 runs of 11 | [A bug](../kernel/readings-of-the-lock-table-pile-up.md) | Readings of the lock table are shared |
| Two of `permissions::an_open_that…keeps_losing…` | Each at its first run with stops | A name is reserved for half a second, as the known issue says, and these tests are in that window all the time | An `open` that took that long does not count. A longer reservation for tests was not built, since one that is left over holds other mounts up until its end |
| `ctrl_c_reaches_a_command_that_has_left…` | Its first run | It failed whenever the tests were started with `SIGINT` ignored, as in the background of a script | It resets that signal |
| `processes_that_outlive_the_command…`, `the_outer_job_succeeds_if_an_inner_job…` | Reading | A process had to act within the 2 s between `SIGTERM` and `SIGKILL`, also under emulation | `deputy run --grace` sets that time. One test gives an hour, and another checks that the usual 2 s pass before the kill |
| `the_work_of_an_inner_job_that_outlives…` | Reading | A bug. An orphaned daemon's 2 s for its job's processes to die began before its first look at `/proc`, so one slow look failed the job | They begin at the first kill, and a last look follows them |
| `a_job_whose_processes_are_all_killed…` | Reading | It polled with `stat` until the cache was dropped. A name that is in use just then stays for good | It waits for the mount's message, and then looks once |
| `a_job_that_is_killed_with_its_cgroup…` | Reading | `find -lname` fails on a descriptor that is closed meanwhile | The test reads the links itself |
| Two tests that assert that a job's processes have ended | Reading | A busy machine uses all 32,768 process ids in seconds | They hold pidfds |
| All that find a job's daemon by its command line | Reading | They read every process's, which waits while that faults on a paused mount | They read its name first |

## A test of lookups that lasts too long

`behind_the_store::a_change_that_waits_for_the_store_holds_up_no_lookup…` failed if its lookups took more than about 45 s in all. They usually take under 5 s. [The store lease ended then](new-clusters-have-the-usual-store-lease.md), which is mended.

## What libfaketime leaves behind

A killed process leaves a semaphore and a segment in `/dev/shm`, named for its id. A later process with that id starts well beside both, or beside the semaphore alone. It fails only beside the segment alone, and the checker removes that first.
