# `fsync` passed over another mount's changes

**How it showed.** Found while testing the clients. Mount a appended to a file. Then `fsync` succeeded on mount b, on a descriptor that was older. Then a was killed, and the bytes were gone. Likewise for a directory and a new name.

**Cause.** A sync waited only for its own mount's streams. Both judges hold it to no more than that, but the first promise has no such words.

**Fix.** After those, `fsync` looks at the inode as `stat` does. That has its holder save its changes first.

**Tests.** `others_work`

**Cost.** Nothing while this mount has a right on the inode. Otherwise a round trip and a recall, and the waits of a `stat`: for a dead holder, for the holder's upload, or for the servers.

**Still open.** `syncfs` speaks only for its own mount. So does `fsync` of a directory, for its files' contents, and for names where several mounts hold some. `so_it_does_with_a_name_in_a_directory_that_both_write` is expected to fail.
A listing would save those names, and was not built in. Each small sync in a scratch directory would wait for every writer there, and for their uploads while the store is away, which other promises forbid. For `syncfs` that would be every mount of the farm.
A program that needs another mount's work saved can list or `stat` it.
