# When the kernel discards a file's attributes

**Problem.** The checker saw a `stat` miss another mount's write, once in 236 runs, with no fault. It needed a second thread on the reading mount that
truncated the file just then. A script made it common: beside a one-byte overwrite, 143 of 154 reads stopped at the old end. Our own tests then showed
worse: such a read also returned the old *bytes*, and four threads that only read lost the end of a file that another mount appended to. The documents
had called that last race "never seen".

## What the kernel does

The mount's replies were right. But `fuse_change_attributes` ignores a reply

- if the inode's `attr_version` has moved since the request was made, which each write, each invalidation and each other reply does; or
- while `FUSE_I_SIZE_UNSTABLE` is set, which lasts through a truncate or an extending write.

The read then goes on with the old size and pages, and a permission check with the old mode. Both calls wait for the same right, so the window
was a whole recall. On Linux 7.3 `stat` also shows the old size during a truncate. That we know by experiment only: in the sources that we read it uses the reply's.

The version is sampled, and the flag set, before we hear of either request. So no order of replies is safe.

## Options

- *Order the replies:* getattrs after truncates, writes after getattrs. It would cure the script, but not a writer that was answered just before the getattr arrived. Not built.
- *Bypass the page cache for shared files.* That is chosen at `open`, often before the file is shared, and it refuses shared mappings. Not built.
- *Make the discard harmless,* by putting the kernel right before the reply. Chosen, twice.

The first version (to cac6971) had a means for each field. It raised the size with a store notification from a null address, which the kernel applies before the copy fails. To lower it, it found the reader's descriptor in `/proc`
and statted that, holding writes back a millisecond each. It changed the mtime to have pages dropped, and kept bounds on the size that the kernel might have. A permission check has no descriptor, so it was not
covered: beside a writer, 401 checks in 959 changes were wrong.

Now there is one means (`kernel-cache/src/settle.rs`). The mount notes the mode, owners and size that the kernel was last told. When the client core says something else, getattrs are held while the mount
stats the inode through itself, until `AT_STATX_DONT_SYNC` shows that the kernel took the answer. `open_by_handle_at` finds any inode by its node id, so no caller's descriptor is needed.

- **A busy writer** makes the kernel discard every `stat`. So after the first failure a setattr that changes nothing runs beside it, whose reply is always taken. Using only that would be simpler, but it needs the inode's lock,
  and `lseek` holds that while it waits for its getattr.
- **A late reply to a write or a setattr** would put older values back afterwards. The round waits for those first. The handover does not: a starved thread must not get its mount evicted.
- **The mount's own request** is answered with what the held one was told, unless something may have overtaken that. Asking again would make the other mount flush twice for each `stat`.
- **`open_by_handle_at` needs a descriptor of the mount,** and one that stayed open would keep `umount` from working. So it is opened for each use, through the mount point. A private second mount of the same file system never makes `umount` fail,
  but makes it return before all is saved, which is worse. It is used only when the mount point leads elsewhere, as after `umount -l`. The permission check for that descriptor is answered with a reply that we have the kernel discard,
  or a file's shard would depend on the root's.

A file that only this mount changes needs no `stat`: the mount follows the kernel's size through its own writes and truncates. After a write to a file that has cached pages, the next getattr has them dropped, as the kernel would anyway for the new mtime.

## Wrong guesses

- That the size matters only while the file is open. A `stat` beside a truncate shows the kernel's own, and a mapping goes by it without asking.
- That the mount's own `stat` leaves no trace. `open_by_handle_at` expires the inode's dentry, so its name is looked up again.
- That the link count is only for show. The kernel lowers it by itself after an unlink, and refuses to link a file that has none. More getattrs made it common that a reply with the new count was filed
  just before that: 42 of 442 links failed with `ENOENT` beside three readers. The kernel is now made to discard such a reply (`kernel-cache/src/links.rs`).

## And one that it fails to discard

Once in 36 runs the checker saw `fstat` of a directory miss an `unlink` by another thread of the same mount. After a change of names the kernel marks the directory's attributes invalid, but leaves
`attr_version` alone, so an older reply whose thread runs later makes them valid again. With that thread on a crowded processor, a test saw it in each of four runs. Now a change first
[withdraws the directory's timeout](filing-is-not-atomic.md), which does move the version.
