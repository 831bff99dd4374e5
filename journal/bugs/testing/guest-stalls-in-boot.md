# A guest of `make test` stalled

**How it showed.** Twice in about 200 boots, a guest of `scripts/test-old-kernel` printed nothing for over ten minutes, with its processors busy, before `init` had started.

**Cause.** Linux changes a static branch by writing a breakpoint over it, then the rest of the new instruction, then its first byte. QEMU 7.2, with a thread for each processor, can keep a translation of code that another processor
rewrites meanwhile. The breakpoint then traps for ever, and each time the kernel finds none in memory and tries again. QEMU 8.1 closed one such race (its commit deba7870).

It is not confined to the boot. This stalled two guests of five, within ten seconds:

    scripts/on-kernel 6.1 bash -c 'for i in 1 2 3; do while /bin/true; do :; done & done
        while ((SECONDS < 90)); do for on in 1 0; do echo $on >/proc/sys/kernel/sched_schedstats; done; done'

In the one that we looked into, three processors went round between a trap's entry and one `jmp`, which was whole in memory.

**Made rarer, not cured.** Where the installed QEMU is older than 8.1, `scripts/on-kernel` unpacks the one from Debian's backports into `.tools/`. If there is none, the guest has one processor, and says so.
A guest whose command has not begun after five minutes is killed. If its log then still shows no beginning, it is booted again, at most twice.
A guest that prints nothing for half an hour is stopped, and fails with the end of its kernel's log.

With QEMU 10.0 the command above still stalled one guest of seven, which we did not look into. That is once in 14,000 rounds, against twice in 2,500. A stall after the boot still fails the run, though the tests make the kernel rewrite its code far less.
One thread for all processors (`ACCEL=tcg,thread=single`) rules the race out, and lasted 1,200 rounds. The tests have not been tried on it.

QEMU 10.0 has also aborted once within a guest's first seconds, on a busy machine, with a failed assertion in `iotlb_to_section`. Such a guest is booted again too, if its command has not begun.

**A failed attempt** blamed the emulated HPET, and added `tsc=reliable`.

**Test:** none in `make test`. **Cost:** a download of QEMU, which unpacks to 82 MB, and five minutes when a boot stalls.
