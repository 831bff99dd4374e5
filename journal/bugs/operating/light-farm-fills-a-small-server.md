# A light farm filled a small server

**Found by** a tester of load and size.

**How it showed.** With trees of 40 MiB, the leader of shard 0 took 1,030 to 1,090 MiB of 1,024, and thousands of calls gave `ENOSPC`.

**A wrong guess.** We suspected the 16 inspections and 16 copies that may each hold a pack. With inspections streamed and two copies at a time it still took 1,051 MiB, so that was dropped.

**Cause.** Most of it was free memory. One run of each, at about 14,000 changes a second:

| The allocator | Peak, MiB |
|---|---|
| Huge pages, and keeps free pages for 30 s | 1,051 |
| Huge pages, and keeps none | 764 |
| No huge pages, and keeps them | 466 |
| Neither | 313, and 312 without the wrong guess |

**Fix.** A server whose limit, cgroup or machine has less than 8 GiB does neither. Applied entries that stay in memory take a twentieth of the limit at most.

**Test.** `a_server_with_little_memory_does_without_huge_pages`. It checks the setting; the farm shows the bug only on a fast machine.

**Cost.** Such a server has more page faults. This farm was no slower.
