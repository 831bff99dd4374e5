# The serving code as a core

**Problem.** The simulator had its own copy of the mount's request handlers, 488 lines long. It tested the order of steps that its author believed the mount to take.
It had no `readdir`, `link`, interrupts or locks, and nothing kept the two in step.

| Option | |
|---|---|
| Events in and actions out, like the other cores | A held getattr drops pages, waits for threads, stats the file and tries again. Each such wait would be a state written out by hand |
| Closures that pass the reply on, as before, over a trait | The simulator could not put another thread between two steps of one closure. That is where the races are |
| An executor such as tokio | A request would change threads, which costs more than serving it ([why](core-placement.md)) |
| **`async` methods over a `Host` trait, polled where they are woken** | Chosen |

Only the last was built. `deputy-filesystem` has one method for each request, and reaches the clock, the client core, the kernel and `/proc` through its host.

- **The mount** polls a request on the thread that read it. One that the client core answers at once is replied to in that poll. Any other goes on in
  the thread that wakes it: the driver's, the timer's, or one that has made a blocking call. A request costs one allocation more than before, and no copy.
  That has not been timed.
- **The simulator** runs each request as a task, and may delay or pause it at any `await`.
- **No lock is held across a reply,** so any number of threads could serve.

## A wrong guess

*Dropping the lock around the reply changes nothing.* It had also kept a directory's getattrs back while a late reply about a name in it was unsent.
One seed in the first 300 showed a stale lookup. The copy could not have, since it imitated the lock.

## A trap

A waker runs its task there and then. So nothing may wake or start a task while it holds a lock.
