# Quick tests

**Problem.** `make test` took 25 minutes. The lints, the tests and the old kernels' guests ran in turn, and sixteen tests took the whole machine only because they make mount namespaces.

**Done.** Each end-to-end test has a mount namespace of its own. Lints, tests and guests run side by side, and the guests take their tests from one queue. Only the tests that judge waits run alone, at the end.

**Result,** from a fresh clone on 32 cores, with other work beside it for some minutes: 2.7 minutes to build, then 7.7 for the tests beside 9.4 for the guests. That is 12 minutes before the tests that run alone, so the goal of 12 is missed.
The guests are the longest part, and KVM could not boot their kernels on that machine. Next to try: fewer runs that only repeat a kernel's behaviour, and the lone tests side by side on cores of their own.

**What the load showed.** A race in [renames on old kernels](../../bugs/kernel/raced-lookup-unmounts.md#the-rule-alone-was-not-enough), and guests that panic at boot when their timer's check is starved.
The search for the planted `ShareUnconfirmedPack` stopped finding it among 2,000 seeds after other changes, so a scenario now aims at it.

## Stages

**Problem.** About one test of 3,450 failed in each run, and each time another. The compilers, 16 guests of two cores and 32 threads of tests shared 32 cores. Leases and elections go by the real clock, so each test with a cluster could meet an eviction or a new leader that it had not asked for.
`nice` for the simulator did little, and the output of a failed test was held until all had ended.

**Done.** `scripts/test-in-stages` gives the machine to one kind of work at a time: the compilers, the tests of real processes, the guests, and the tests that judge waits.
The simulator, the fuzz targets and the largest cores read no real clock. They run beside the second and third stage with the policy `SCHED_IDLE`, so any other thread that wakes takes their core at once.

The property tests drew new cases in each run, so a commit that had passed could fail later. `make test` now gives them one seed. `PROPTEST_RNG_SEED` chooses another, and `cargo nextest` alone still draws one.
