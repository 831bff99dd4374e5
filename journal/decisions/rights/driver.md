# One agent under the mount and the load generator

**Problem.** The mount calls one client core from several FUSE threads, and must answer in a few microseconds. The load
generator runs 250 cores on each thread. If the two had separate shells, the benchmarks would not measure the mount's code.

**Choice.** Both wrap the core in an *agent*, which does the uploads and turns a read's plan into bytes, and leaves only
"send this" and "this call has ended". `Pool` drives agents with no lock. `Driver` puts one behind a mutex and gives the
sockets to a thread of its own.

- A FUSE thread could write to the socket itself and save one wake-up on a call that has to wait. That would put TLS and a
  system call under the lock, or need a second lock around the sockets. Such calls wait for a commit anyway, which is
  a hundred times a wake-up. Not built, so not measured.
- The driver's thread publishes when it will next look at the core. A caller wakes it only if there is output or the
  core's deadline is now earlier than that, and only the first such caller does.
- The clock is read under the lock, or two threads could hand the core their times out of order. `Pool` reads it once for
  each slice of calls. That is safe for a load generator, but not for a mount, which can be paused for longer than a lease
  between two calls.
- A fetch holds no lock on its pack, so the bytes may be collected under it. The read is then planned again from the start
  (never patched, which could mix two versions of a file), and fails only if the same piece comes back.
