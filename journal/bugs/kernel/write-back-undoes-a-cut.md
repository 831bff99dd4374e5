# A write-back undid another mount's truncation

**How it showed.** Found while testing the clients, with no fault. Mount a maps a file of 4,000 bytes, and b cuts it to 100 and syncs. A store by a to byte 0 made it 4,000 bytes long again: always on Linux 6.12, and in 1 race of 200 on 7.3.

**Cause.** The fault's read is short, but the kernel takes no size from it if anything has invalidated the attributes meanwhile. It then writes the page back as far as its old size.
The simulator's kernel has no stores, and the checker always looks at the size first.

**Fix.** As for [a file that has grown](last-page-loses-bytes.md): write-backs leave out the zeros past the true end. That file has the attempts that failed.

**Test.** `mapped_pages::a_store_leaves_a_file_as_short_as_another_mount_has_cut_it`.

**Cost.** The same as there, for the first short read after a cut.

**Still open.** A store that is itself past the new end is saved, and so makes the file longer, where a local disk would drop it or give `SIGBUS`.
