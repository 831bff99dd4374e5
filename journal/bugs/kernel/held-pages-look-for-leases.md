# The look for a write lease missed one, and held up every `msync`

Both were found by a tester of [held pages](../../decisions/kernel/held-pages.md), which brought them. The mount looks for a lease before it opens a file for its pages.

**How they showed.** A program's own `msync` broke its write lease if it also had an `O_PATH` descriptor of the file, in 40 trials of 40.
And beside a program that kept storing to 500 to 900 mapped files, anybody's `msync` took 5 s.

**Causes.** The file's first descriptor was believed, but one with `O_PATH` shows no lease.
For each write-back, one thread walked up to 2,048 descriptors, and then perhaps read `/proc/locks`. All others queued behind it.

**Fix.** `O_PATH` descriptors are passed over. The last 64 walks are kept, and say which descriptor to ask. That one is always read anew.
If there is none, one walk and one reading of `/proc/locks` answer all write-backs that were queued before they began.

These are the worst times of a bystander's `msync`, in single runs of 15 s on a busy machine. Before held pages and the limit on dirty ones, the first two were 0.02 s.

| Seconds | Before | After |
|---|---|---|
| 900 files that stay open | 5.8 | 0.29 |
| 500 that are closed, and 900 other descriptors | 5.0 | 0.36 |
| 500 that are closed, and that another program reads | 1.9 | 0.17 |

**Cost.** A shared reading is older by the time of the `open`. So a lease that another process takes through a passed descriptor can be broken for as long as the queue lasts.

**Tests.** `late_reads::msync_keeps_a_write_lease_beside_an_o_path_descriptor` and `write_backs_of_many_files_share_a_walk_of_their_programs_descriptors`. The shared reading has none.

**Still open.**

- Write-backs that come in turn share nothing if their files have no descriptor left. The tester's `syncfs` beside 250 dirty pages took 4.2 s, against 0.12 s, and was not measured again.
- Each `close` compares all of its file's held pages. After an `msync` of 32 MiB, 200 of them took 3.9 s, against 0.14 s.
