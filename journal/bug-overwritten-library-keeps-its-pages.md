# A library that was overwritten after an eviction kept its old pages

**How it showed.** It was a known issue, with a test that was expected to fail. Another mount overwrote a large library in place while its reader was evicted, and `read` went on giving the old bytes. A running program could get old pages beside new ones.

**Cause.** A program's pages are never purged, since it keeps writers out. An eviction ended that for good. Only after a forfeit were its bytes compared, and even then its pages stayed.

**Fix.** A program that no longer keeps writers out is purged at a recall, like any open file. If its right comes back with other bytes, its descriptors fail and its pages are dropped (`on_regained` in `client/src/handles/mod.rs`).
To purge it at the eviction would end a program whose file is removed meanwhile. The simulator's oracle allows the new error only if another client has written the file since that session ended.

**Tests.** `open_files::a_read_of_a_library_that_was_overwritten_during_an_eviction_gives_no_old_bytes` and `a_library_outlasts_an_eviction_but_gives_no_old_bytes_once_it_is_overwritten`.

**Cost.** Such a program gets `SIGBUS` at once, though it might have finished with the pages that it had. Until its mount is back, it still has the old ones: `a_read_of_an_overwritten_library_gives_no_old_bytes_before_its_mount_is_back` is expected to fail.
