# What the end-to-end tests assert, and what is measured instead

Tests must pass on two busy cores, so none asserts a time. Where a requirement is about time, a test counts its cause and a
script times it. All figures here are from commit 9bdb540, the first with a working `deputy up`, on a 32-core machine that
was building other things (load average 70 to 100).

**Distance doesn't matter.** The test counts blocking round trips in a 10,000-file job. `scripts/bench-round-trip` times
tar, syncfs, `rm -rf`, syncfs of 10,358 Linux source files:

| Added round trip | Three runs, in seconds |
|---|---|
| 0.5 ms | 2.18, 1.91, 2.05 |
| 20 ms | 2.96, 1.94, 1.98 |

In `make demo`, the same job with 467 files took 0.16 s, and 17.06 s with `--sync` (one run).

**Memory and disk stay flat.** The log's files are recycled only past 128 MB, which a test through a mount never reaches. So that test
checks resident memory, the live part of the log, and the store, and the disk was watched under
`deputy bench farm --sessions 32 --seconds 150` on two shards:

| After | Changes so far | Each server's memory, MiB | Each server's disk, MiB |
|---|---|---|---|
| 10 s | 1.0 million | 215, 212, 187 | 23, 23, 23 |
| 40 s | 9.8 million | 257, 261, 209 | 180, 204, 175 |
| 90 s | 31.6 million | 294, 240, 208 | 174, 206, 207 |
| 140 s | 47.2 million | 271, 260, 217 | 175, 212, 209 |

**A create made while the servers are paused was not always lost.** The requirement reads: pause the servers, create, pause the
mount, evict it, and the other mount never sees the file. But a batch left after its linger whether or not anyone read the
socket, so a server that woke could commit it before the eviction. That is safe, and surprising. Now the first batch after a sync or
a lull waits until the shard has answered a renewal (`tend_open_batch`), and the requirement is tested as it reads. A stream that
is already flowing can still leave a batch in the socket; there a test requires that the listing, `fsync` and `syncfs` tell the same story.

**Recovery is proved by the survivor.** After a damaged server has rejoined, reading the tree back would show only that the other
two still have it. So those tests then wipe the other two, and read what the damaged one recovered.

**The tools are built without optimisation.** Garage, cargo-deny, fsx and pjdfstest come from `cargo install --debug`, side by side,
which took 15 minutes of processor time in all, and they are fast enough for the tests. `make demo` and `make test` were tried in a bare
Debian 12 from `debootstrap`. Confined to two cores of the busy machine, the 355 tests of the time took 17 minutes, not counting builds.
