# With a slow store, a loaded library could be overwritten

**How it showed.** Found by a tester of the store. The first fetch of a library took 0.35 s. Seconds later another mount overwrote it in place, and the running program's function gave another result.

**Cause.** `open` gives up reading the ELF header after 250 ms. "Could not tell" then counted as "no library" for as long as that descriptor was open.

**Fix.** Such a descriptor is undecided. Its first read or fill at offset 0, with which any loader begins, decides before it reads. If the file is a library, a second descriptor in the client core keeps writers out and serves its reads (`filesystem/src/requests/libraries.rs`).
To wait in `open` would hold up every large file's through an outage. To presume a library would refuse the writers of any large file.

**Test.** `open_files::a_library_that_was_opened_while_the_store_was_away_cannot_be_overwritten_once_it_has_been_read`.

**Cost.** One look at a table for each read. The kernel has been told how to treat that descriptor, so its pages are still dropped at each `mmap` and at a lease's end.
