# `mv` of the store to another disk loses synced files (open)

**How it showed.** Found while testing the operator's tools. The guide said that a store in a directory may be moved away at any moment. After `mv` to another disk under load, 18 of 1,500 synced files gave `EIO` for good.

**Cause.** Between file systems `mv` copies all, and then deletes all. Packs that are confirmed in between are deleted uncopied. Until the deleting starts, a node sees only what a backup would do too.

**Tried,** on a model of the store, with GNU `mv`:

- An immutable marker. `mv` complains of it, and deletes the packs all the same.
- Directories that are append-only. The packs stay, but an upload can't rename its temporary file, and nothing can be collected or removed. NFS has no such flag, either.
- Something that can't be copied, a path of over 4,096 bytes. Then `mv` deletes nothing, but every backup with `cp -a` fails too.
- A token in the store that each upload renames before it counts. `mv` then misses a file that it has listed, and deletes nothing. That saved all in ten runs of ten, if uploads began with the `mv`.
  If they began once the token had been copied, all ten runs on ext4 lost packs. No node can choose which file is copied last, or deleted first.

**What was done.** The guide warns of it, and gives steps that are safe. The loss is not silent: reads give `EIO`, and `fsck` names the files.

**Tests.** `moved_store::the_guides_way…` runs the guide's own lines under load. `a_file_that_is_saved_while_mv…` is expected to fail.

**Since then,** servers notice that the copy [lacks their last marks](old-copy-of-the-store.md), and wait for an operator. By then `mv` has deleted the packs.
A relative has no cure in a node either. A copy of a store that is in use misses packs that move behind it, and no delay of deletions outlasts every copy, so the guide has backups made while all is stopped.
Room is freed only when a name goes or is written again. The second would keep such a copy whole, but [can erase both writes](../../decisions/contents/one-key-for-each-try.md) in a bucket. In a directory, a paused collector could put holes over a try that another has just completed.
`packs: outsiders::a_copy_of_a_store_that_is_in_use…` shows that, and is expected to fail.

**Tried for the copy,** on a model of a directory. All of 400 packs were compacted while a slowed copy ran, once for each row and tool. The numbers are the packs that the copy missed.

| Compaction | `rsync` | `tar` |
|---|---|---|
| Deletes the old name, as today | 297 | 308 |
| Leaves a symbolic link to the new try | 299 | 318 |
| Renames a hard link to the new try over the old name | 0 | 0 |
| Makes holes in place | 0 | 0 |

The last two work, and were not built. Both change what a key holds, and the guide promises that no compaction does. Neither exists for a bucket. A copy would still lack the packs that are written behind it.
