# When the kernel discards a file's attributes

**Problem.** The checker saw a `stat` miss another mount's write, once in 236 runs, with no fault. It needed a second thread on the reading mount that
truncated the file just then. A script made it common: beside a one-byte overwrite, 143 of 154 reads stopped at the old end. Our own tests then showed
worse: such a read also returned the old *bytes*, and four threads that only read lost the end of a file that another mount appended to. The documents
had called that last race "never seen".

## What the kernel does

The mount's replies were right. But `fuse_change_attributes` ignores a reply

- if the inode's `attr_version` has moved since the request was made, which each write, each invalidation and each other reply does; or
- while `FUSE_I_SIZE_UNSTABLE` is set, which lasts through a truncate or an extending write.

The read then goes on with the old size, and with the old pages, since we had relied on that reply's mtime to drop them. Both calls wait for the same right, so the window
was a whole recall. On Linux 7.3 `stat` also shows the old size during a truncate. That we know by experiment only: in the older sources that we read it uses the reply's.

The version is sampled, and the flag set, before we hear of either request. So no order of replies is safe.

## Options

- *Order the replies:* getattrs after truncates, writes after getattrs. It would cure the script, but not a writer that was answered just before the getattr arrived. Not built, but for `stat`.
- *Bypass the page cache for shared files.* That is chosen at `open`, often before the file is shared, and it refuses shared mappings. Not built.
- *Make the discard harmless,* by putting the kernel right before the reply. Chosen; `kernel-cache/src/refresh.rs` has the steps.

Pages can be invalidated, and a store notification raises the size whatever is under way. Nothing lowers it but a reply that is taken. So for a file that has shrunk the mount
finds the reader's descriptor in `/proc`, stats the file through itself, and repeats that until `AT_STATX_DONT_SYNC` shows the new size. Writes to the file are held a millisecond each meanwhile.
A changed mode or owner takes the same path, because our notifications would otherwise make the kernel discard the only reply that tells of it.

A file that only this mount changes meets none of this: the mount follows the kernel's size through its own writes and truncates. Another's change costs the next read a thread and up to two notifications, and the read after it a getattr.

## Wrong guesses

- That a store of no bytes raises the size. `fuse_write_update_attr` wants at least one, and with none six of seven tests failed, one of which had passed before. The true last byte might have to come from the
  object store, and could land on a newer one. So the byte is given at a null address: the kernel raises the size, and then fails the copy. A kernel that did those in the other order would fail `end_to_end/sizes.rs`.
- That the size need not be raised after we have answered a truncate to that very size. Its thread may not have run yet. Two tests failed on the second run.

## And one that it fails to discard

Once in 36 runs the checker saw `fstat` of a directory miss an `unlink` by another thread of the same mount. After a change of names the kernel marks the directory's attributes invalid, but leaves
`attr_version` alone, so an older reply whose thread runs later makes them valid again. With that thread on a crowded processor, a test saw it in each of four runs. Now a change invalidates the
directory, which does move the version, if another thread has had its attributes since the last change. A directory that one thread uses costs no notification.

## What is left

Each needs a second thread to act within the microseconds between two steps of the kernel's, or a thread that we can't reach. None has been seen.

- A `stat` of a file that another mount has shortened shows the old size if a truncate begins between our reply and the caller's next running.
- A read that is already under way when another mount changes the size may get zeros between the old end and the new. The kernel fetches the page first and checks the size after.
- A permission check uses the old mode if its reply is discarded, just after another mount's `chmod`, because of a write or a refresh by another thread.
- `exec`, and a thread outside the mount's PID namespace, have no descriptor that we can find. After a shrink or a `chmod` they rely on the reply, as all reads used to.
