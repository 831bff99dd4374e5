# A reader marks the writer's stream, and takes no right

**Problem.** A reader that meets a writer can take the right away, or have the writer mark its stream and go on. Both were built.
Commit 5b7823c hands the right back for every listing, lookup and `stat`; the commit after it, b6414c1, marks.

    deputy up DIR --mounts 0 --rtt-us 500
    deputy bench recall --cluster DIR/cluster.toml --rounds 100 --seconds 2

Three runs of each, in turn, on an idle 32-core virtual machine. Handing back had 15 rounds a run, marking 100.

| | hand back | mark and go on |
|---|---|---|
| listing with 50,000 creates unsent: p50, ms | 85, 87, 94 | 80, 89, 90 |
| the same, p99 | 213, 126, 125 | 102, 111, 112 |
| writer's share of its rate under a nonstop lister | 0.13, 0.11, 0.11 | 1.03, 1.11, 1.06 |
| under a nonstop `stat` | 0.11, 0.10, 0.10 | 1.08, 1.19, 1.03 |
| writer's longest stall, ms | 17, 24, 30 | 9, 18, 12 |
| reader's answers a second | 227 to 1,433 | 9 to 15 |

Shares over 1 are scatter, or warm-up in the run that has no reader, which comes first. The listing is as fast either way, since the same
backlog has to commit. With a dead holder the reader waited 5.02 s.

**Chosen: marking.** Handing back costs the writer nine tenths of its rate. The price is the reader's: each of its answers waits behind
the backlog of a writer that never pauses, and none may be cached.

**Where marking does not apply.** A listing of a directory that several clients are writing stops them all. Marks taken at different times do
not add up to one moment; `deputy check` showed that (see [bugs.md](../../bugs/testing/first-finds.md)). A nonstop lister of such a directory slows its writers, and we have
not measured by how much.

**When a writer counts as idle,** it gives the right up instead, so that a finished tree ends up cached by its readers. At first that took 100 ms without
a change. On a fast network a reader asked hundreds of times in that span, so 16 recalls in a row with no work between them now suffice.

**A first trial was no trial.** Commit 289ea8d never answered a `stat` of a split directory, so its nonstop reader hung.
