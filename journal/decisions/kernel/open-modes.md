# Shared mappings and running programs

**Problem.** Tried from outside, SQLite in WAL mode kept 11 of 20 commits from two mounts. Its index is a shared mapping, each kernel had
its own copy, and nothing failed. Overwriting a program that another mount ran killed it. And a mapped page, written back whole, undid another
mount's `write` to the same page. Five tests in `open_files` failed on these before the change.

**What the kernel lets a daemon do.** It is never told of `mmap`, nor of a store to a page that is present. Its one say is at `open`: without
`FUSE_DIRECT_IO_ALLOW_MMAP`, a descriptor that bypasses the page cache refuses `MAP_SHARED` with `ENODEV`, even for reading. An `open` for
`exec` has a flag of its own.

**Options for mappings.** Only the last was built.

- *Make them coherent,* as kernel clients do: drop the pages at each recall, and take the right to write for each fault. Dropping waits for a
  page that is being read, and that read must wait for the handover. And stores go on while the daemon is paused past its lease.
- *Fail the second mount's faults.* That is `SIGBUS`, not an error that SQLite can report.
- *Refuse the second mount's `open`.* That breaks the rollback journal, and all other sharing through `O_RDWR`.
- *Refuse its `mmap`.* A descriptor that could map the file counts as a mapping: many mounts for reading, or one for writing.

**How a mount knows.** A lock in the shard's table would cost every `open` a round trip. But a mount already pins an open file when it gives up
its right, so the pin now carries a mode, and each grant carries the modes of the others. Opening for writing takes the right to write at once. A file that
one mount holds costs nothing more. Only a conflict costs a question, for which the holders mark their streams: a program that has just ended must
not count as running, and a dead holder is evicted instead of being believed.

**Stale pages.** While a mount has a file open for stores, it compares the extents that it gave up with those that it gets back. Bytes that differ are stale
until the kernel reads or writes them, and a write-back that covers any fails with `EIO`. Merging would need the page's old bytes, which may have
been collected. Pages are now [dropped at a recall](../../bugs/kernel/copies-from-old-pages.md#mappings-sendfile-and-splice), which makes the error rarer.
An evicted mount's modes lapse, so each of its writes checks the others' modes again.

**Costs.**

- `O_RDWR | O_APPEND` must bypass the cache for appends to be whole, so it can't be mapped shared any more, even on one mount.
- A reader of a file that another mount has open with `O_RDWR` pays a question at each `open`, and gets no page cache.
- The kernel reports the last close in the background. `ETXTBSY` is therefore given only after a second look 250 ms later. A mapping has no such
  grace, since every `open` of a shared database would wait for it.

**The simulator** opens files in all modes, and checks both ways: no conflict is allowed, and nothing is refused without a rival during the call. It keeps
each client's pages byte by byte. Both planted bugs, `IgnoreOpenModes` and `WriteBackStalePage`, are caught.

**Setgid.** Linux takes setgid off a file without group execute when the writer is not in its group. The request names only one group, so in that
rare case the mount reads the rest from `/proc`.
