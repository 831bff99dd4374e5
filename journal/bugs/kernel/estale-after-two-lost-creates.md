# `open` with `O_CREAT` gave `ESTALE`

**How it showed.** Found while testing the clients. Users on three mounts opened and removed one lock file as `flock` does, and about one open in a hundred failed.

**Cause.** If the name appears after the kernel's lookup, the mount opens the file itself only in a plain case. Otherwise it has the kernel look again, which that does only once. Plain meant that the caller could both read and write, whatever it had asked for. The simulator's oracle had the same rule.

**Fix.** Only what the call asks for counts. The oracle demands that too, and so no longer allows the needless refusal.

**Test.** `permissions::an_open_that_only_reads_and_keeps_losing…`

**Cost.** None.

## The other cases

If the name is a symbolic link, a FIFO, a stranger's file in a sticky directory, or one that the mode alone does not open, the kernel must decide. So a second lost race still gave `ESTALE`.

| Option | |
|---|---|
| Decide in the client core at the second loss | Can't follow a link or open a FIFO. Not built |
| Answer the second pass's lookup with what the first has met, though that has gone | Needs no time limit. But if that pass ends early, the thread's next call would open a removed file. Not built |
| Create the file at the second pass's lookup | The same mistake would create a file. Not built |
| **Keep the name from other mounts until the second pass is over** | Chosen. At worst it is the old error |

The mount has the right on the name when its create fails, and puts off recalls of that for half a second at most. So only a caller that is starved for longer can lose twice.
Such an `open` also gets no try at moving a directory, which could use up its second pass.

**Tests.** `permissions::an_open_that_the_mode_forbids…` and `an_open_that_keeps_losing_the_race_to_a_symbolic_link…`
