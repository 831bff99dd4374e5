# A reader marks the writer's stream, and takes no right

**Options.** A reader that meets a writer can take the right away (commit 289ea8d), or have the writer mark its stream and go on.

**Mark and go on,** by `deputy bench recall` on an idle machine with a round trip of 0.5 ms, in two runs:

| rounds | listing with 50,000 unsent: p50, p99 | writer alone | share kept under a lister, a statter | longest stall |
|---|---|---|---|---|
| 100 | 90 ms, 124 ms | 664,000/s | 1.04, 1.05 | 39 ms |
| 15 | 77 ms, 89 ms | 735,000/s | 0.97, 1.01 | 14 ms |

The price is the reader's: it gets 11 to 19 answers a second, since each mark waits behind the writer's whole backlog.

**Handing back** lists as fast, as it must, since the same backlog has to commit first: over three rounds on a very busy machine, a median of
162 ms beside 176 ms. The case of the nonstop reader **never finished** with it, in five tries of 25 to 60 s where marking needs about 10, so there is no rate to
quote. From reading the code, the trial itself is at fault: a `stat` of a split directory is only ever answered with a glimpse, and the trial has none. So this
is no fair measurement of the loser.

**Choice.** Marking, which meets the targets. Handing back costs the writer at least a round trip for every listing, by construction.
