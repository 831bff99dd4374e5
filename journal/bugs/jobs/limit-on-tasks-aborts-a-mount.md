# A cgroup's limit on tasks aborted a mount

**Found by** a tester of the design.

**How it showed.** A job forked up to its container's limit and wrote, and its daemon aborted. One user's jobs could fill systemd's default limit for the machine's mount, which then did the same.

**Cause.** tokio's `spawn_blocking` panics if it can start no thread and its pool has none. The store's pool ran empty after half a second.

**Fix.** One task in that pool never ends, and keeps going to the back of its queue. At the limit, the other work runs on its thread in between. A job's daemon also leaves without a second thread.
The mount's unit has `TasksMax=infinity`. By reading, it also gave up after five quick starts, and stopped if a user's job daemon was killed for memory, so it has `StartLimitIntervalSec=0` and `OOMPolicy=continue`. Those two were not run under systemd.

| Option | Why not |
|---|---|
| A task that only sleeps | It stops the panic, but work then waits until a thread can be started |
| An empty task every 200 ms | The pool still runs empty while the process is paused |
| The mount's own pool | Libraries call `spawn_blocking` too |

**Test.** `work_that_blocks_is_done_though_no_thread_can_be_started`.

**Cost.** Two more idle threads in each process that has a store, which wake 2.5 times a second. At the limit, the first call can wait 0.4 s.

**A regression of the first fix.** The work that keeps a thread took its short pause whenever it found itself on the same thread again. On a busy machine that is usual, since the thread that queues it is the first to be free. It then woke an idle thread each millisecond, so a burst's threads never ended, and `a_trickle_of_calls_does_not_keep_the_threads_of_a_burst_alive` failed once. It now hurries only if it also fails to start a thread. On one core under `chrt --batch`, that test failed 8 times of 8 before, and none of 8 after.
