# What the benchmarks count, and how the load is made

**The window.** A change counts when a sync by its own session returns. A farm job syncs twice in about a minute, so a
window cut out of the middle of a run would count changes made before it and miss others. Instead the window runs from the first
session's start to the return of the last one's final sync: ramp-up and drain are inside it. That understates short runs by a
few percent, and makes the count comparable with the shards' own replicated counters, which it must not exceed. On a cluster
with no other user the two are equal to the last change, and the tests require that. The timeline shows commits rather than
syncs, because syncs come in lumps of 10,000.

**The tree** is drawn from quantiles of Linux 6.1 (78,599 files in 5,099 directories): files in a directory, lengths of names,
sizes. Drawing the number of subdirectories in the same way would be a critical branching process (the mean is 1), with trees
hundreds deep. So a new directory joins an earlier one's parent six times in ten, which gives Linux's depth of 4 or 5. A test holds medians
and means to the real ones.

**The mix.** Scratch changes are spread over the whole job, not only the build, and each worker's first tree is cut to a random
size. Otherwise a ten-second run of 4,000 workers would be all unpacking, with no shared directory in it, and far too fast. The report prints the
shares that it reached. The calls are those that reach the core from tar, cc and rm, less the kernel's lookup before each create, and with
tar's three changes of attributes as one.

**Jobs are futures** on a small executor, so that they read like the programs they stand for. A call that the core answers
never suspends. Tasks whose wait has ended run before those that are merely busy; still, on a saturated generator a latency
includes time in that queue, so it errs on the high side.

**Backlogs are held back, not raced for.** A client stops answering 4.5 s into an outage, and left alone it sends a batch
every 1,024 records. So `replay` sets its clients to keep one open batch while the servers live, and `recall` keeps the holder's
batches from its socket until the recall arrives. The latter leaves their encoding out of the listing's time. The first
attempt, one long batch, could not work: a request holds at most 4 MiB.

When shards began to give windows, `replay` still overrode only the credit. Its clients sent most of their changes before the crash, and it timed 1.1 million instead of 10 and exited 0.
It now overrides the window too, and fails unless exactly what it asked for was pending. So the backlog is larger than thousands of real mounts would be allowed: it measures the servers.

**Two wrong guesses in `recall`,** both shown by its own test. Readers that start within 100 ms of the writer's last change get
answers that they may not cache, so the toolchain now settles first. And a change of leader in mid-round lets the held batches out
early: such a round is still timed, but is reported as spoiled and repeated.

**Neighbours.** The target compares 64 writers in one directory with the same writers in private ones. With several shards
that compares one shard with all, so `shared` also measures private directories on one shard, and reports both.
