# The times of a shared directory

**Problem.** Several mounts may hold names in one directory, and each saves its changes later. The first version showed the times that
the shard had sent within the last second. Python lists a directory again only when its mtime has changed, so it could not import a module
that another mount had just written: `python_imports_each_module…` failed at the second module. The simulator excused four seconds of lag.
With the excuse gone, 177 of 200 seeds failed.

**Options.**

- *Ask every writer at each `stat`.* Exact, but the kernel asks for a directory's attributes on each path through it, and a scratch
  directory may have thousands of writers. Not built.
- *Show the present* as mtime and ctime, and 1 as the link count, while anybody holds names there for writing. Chosen. It costs no
  question, and a cache that compares times sees a change every time. The kernel gets no timeout for such attributes, so each path through a
  shared directory costs one request to the mount.

A mount believes for one second that a directory is being changed, and then asks again. If the writers have given their names back, which they do after two idle
seconds (twenty for a prefix that they use elsewhere), it gets the true times. Setting the times takes the whole directory, so they
read back exactly until the next writer comes.

**What the strict oracle found besides.** It demands that no mtime is ever shown for two different sets of entries, with clocks hours apart.

- Times merge by maximum, so a change by a mount with a slow clock left the mtime as it was. A change is now stamped later than the
  time that came with its right, as with a Lamport clock. We did not make the shard add a tick, since the result would then depend on the order of
  the writers, and a client's copy would differ from the shard's.
- The tick is a microsecond, since Python's `st_mtime` is a float.
- With a fixed tick, a change that was lost and the change that took its place had the same time. The tick now varies. With that, and a removed
  directory keeping its true times, failures fell from 35 in 3,000 seeds to none in 5,000.
- [Taking a silent reader's rights](silent-readers.md) opened a new way. A client that reads a whole directory, and writes one name in it, shows the time of its unsaved change. Its right to read used to go back
  only behind that change. Now a client with a slower clock could change another name first, and the maximum was the time already shown. Keeping that right would have meant evicting. So here, and only
  here, the shard does add a tick: the client is about to drop its copy anyway.
- That tick came only while the session was lapsed, and its change could still be waiting for an upload when it came back (1 seed in 63,000). A client that gives up a whole directory ahead of
  its changes now has the shard raise the ctime *past* the time that it has shown, and not just to it.
- A `chmod` or a rename by a slower clock put the ctime back, and the next change was stamped with the old mtime. That took two seeds in 40,000. A directory's ctime now only rises.
- An aborted transaction counted as an unsaved change, and moved an mtime that a program had set. That took one seed in 24,000.

**The rule behind these.** A directory's ctime is a Lamport clock, and its mtime a reading of that clock. It never goes back (`Attr::changed`), and wherever two histories of the directory meet,
the result is later than any reading that either has shown. They meet in two places: at a client that is granted the directory while it has unsaved changes in it (`with_unsaved_changes`),
and at the shard when a lapsed client's changes arrive (`postdate_if_lapsed`). Ticking at the shard for every change under a right on names would make those one, but the mtime would then move when nothing has changed.

**Cost that remains.** A quiet directory of over 65,536 entries is not granted whole for a `stat`, so each `stat` of it is a round trip until the
mount lists it.
