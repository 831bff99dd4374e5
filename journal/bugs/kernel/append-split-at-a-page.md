# An append was split if `O_APPEND` came from `fcntl`

**How it showed.** Found by reading, for [the verdicts on the kernel](../../decisions/testing/kernel-verdicts.md). One mount appended 300 records of 5,000 bytes beside another's appends, and nearly all were torn.

**Cause.** `F_SETFL` sends no request, so a descriptor that can read stays with the page cache. There a request ends with any page that it only partly fills and has not read. Each was put at the end by itself.
The simulator's files have one page, and the checker opens with `O_APPEND`.

**Fix.** As for [many pieces](append-of-many-pieces.md): the first request takes the rest of its call with it, from the caller's memory. The pages of a later one are dropped, unless the file is seen to have those bytes there.
That memory is read with `process_vm_readv`. A read through `/proc` goes on into a page that the caller may not read, and would append bytes that the kernel then stops short of.

**Tests.** `vectors::an_append_is_whole_on_a_descriptor_that_got_the_flag_later`. Without the fix, the same load by hand left 598 fragments. `and_writes_just_what_it_says` guards against writing too much, or losing a store.

**Cost.** One read of `/proc` for each append on such a descriptor. One that is split also reads its caller's limits and memory, and waits 10 ms if another mount has appended since the last.
In a debug build, appends of 100 and 5,000 bytes took 62 and 146 µs; a release build without the fix took 13 and 33.
If its bytes are not to be had, as from a mapping of the page that it has locked, it waits 2 s for them, and is then split. So are that descriptor's later ones. A caller that is killed between two parts has made the whole append.

**Not built.** To open every descriptor past the page cache, with `FUSE_DIRECT_IO_ALLOW_MMAP`. Linux 6.1 lacks that flag. And it holds for the whole connection, so no shared mapping could be refused, and [SQLite would lose commits](../../decisions/kernel/open-modes.md) again.

**Still open** if the call is hidden, as for many pieces, or is `sendfile` or `splice`, or appends by `RWF_APPEND` alone. `a_hidden_append_is_whole_on_a_descriptor_that_got_the_flag_later` is expected to fail.
