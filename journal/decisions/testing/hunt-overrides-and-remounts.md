# A hunt around overrides, containers and remounts

Each attack came from reading the code, and ran against real processes at 5767cf2, on Linux 7.3. This says what was so then; the [known issues](../../../docs/KNOWN_ISSUES.md) say what still is.

## What broke

| What happened | Why | A cure |
|---|---|---|
| A mount in a container with its own `/run` was killed with a write unsaved. The next one took its place with no loss: `DONE` was saved without the result, and `syncfs` succeeded. With a shared `/run` both gave `EIO`. | The dirty word is in the `/run` that the daemon sees. | A mount that replaces a dead one, and finds no file of its, starts with a loss. |
| A mount uploaded a pack and was cut off. It was evicted, and the pack collected. After a restore and an override its `syncfs` succeeded, and the file gave `EIO` for good. | The override brought the session back, and the mount had seen nothing that was given up. | An era that gives up entries ends every session. |
| After a restore and an override, a mount that had outlived them read zeros from a small file whose overwriting was given up. `fsck` was clean, and a new mount read it right. | A resident pack is shelved with zeros for its dead parts. The mount remembered that it was shelved, and had it cached. | Forget both when a session ends. |
| After a loss, root remounted the mount read-only, and `syncfs` succeeded. `fsync` still failed. | The kernel does not sync a read-only file system. | None is known. |
| A mount that was remounted read-only, and had also left its place, gave 296 stale reads of 400. Either step alone gave none. | By reading: `mount_again` asks for a writable file system, and its failure is taken for the end of the connection. | Ask for a read-only one then, and take no unknown error for the end. |
| Two mounts both got a write lock on the same bytes, given from `SEEK_END`. `FIONREAD` gave an old size. `F_SETLEASE`, and `flock` on a FIFO, saw only their own mount. | The kernel works these out by itself. | None is known. |
| With no fault, an open FIFO gave `ESTALE` to `fstat` 25 s after its removal, so `cat` could not read it. So did an open directory, and `O_PATH`. | An orphan that is not open goes back after 10 s, and the kernel opens a FIFO without a request. | Keep it until the kernel forgets it. |

An mtime that is set between a store and `munmap` is replaced by the time of the write-back. ext4 keeps it, and POSIX allows either.

## What held

| Attack | Result |
|---|---|
| Six processes against a model, each going from mount to mount: repeated and small writes, truncation, holes, copies, links, renames, directories with attributes, open removed files. Shared packs had 6 s of grace. Two runs of 13 minutes had 44 additions and removals of a server, each with a crash in the middle, 68 other crashes of one server or all, and 21 outages of the store. | 334,000 steps, every byte right, no error or eviction, and `fsck` was clean. |
| `tar -S`, `cp` and an uncached read of stores that were not written back; `fallocate` and `copy_file_range` after another mount's change of the size; an ACL read through an old descriptor. | As on ext4. |
| The tally, censuses, compaction and shelving; two-phase commit; the files of logs and checkpoints; the marks; `Entries` and `Extents`. | Read. Nothing but the above. |
