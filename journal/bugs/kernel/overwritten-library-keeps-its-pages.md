# A library that was overwritten after an eviction kept its old pages

**How it showed.** It was a known issue, with a test that was expected to fail. Another mount overwrote a large library in place while its reader was evicted, and `read` went on giving the old bytes. A running program could get old pages beside new ones.

**Cause.** A program's pages are never purged, since it keeps writers out. An eviction ended that for good. Only after a forfeit were its bytes compared, and even then its pages stayed.

**Fix.** A program that no longer keeps writers out is purged at a recall, like any open file. If its right comes back with other bytes, its descriptors fail and its pages are dropped (`on_regained` in `client/src/handles/mod.rs`).
To purge it at the eviction would end a program whose file is removed meanwhile. The simulator's oracle allows the new error only if another client has written the file since that session ended.

**Tests.** `open_files::a_read_of_a_library_that_was_overwritten_during_an_eviction_gives_no_old_bytes` and `a_library_outlasts_an_eviction_but_gives_no_old_bytes_once_it_is_overwritten`.

**Cost.** Such a program gets `SIGBUS` at once, though it might have finished with the pages that it had.

## Before the mount is back

That fix left the old pages in sight for as long as the mount was away. A mount without a lease can't tell an outage from its own eviction, nor a removal from an overwrite.

| When the lease ends | If the file is overwritten | If it is removed and freed | In an outage |
|---|---|---|---|
| Keep a program's pages | Old bytes, in silence | It runs while it needs no new page | It runs likewise |
| **Drop them, as for any open file** | It waits, and then gets `SIGBUS` | `SIGBUS` | It waits |

A wrong answer ranks above a wait or an error, so the second is taken, and programs are no longer an exception there. They still keep their pages at a recall, and a file that is known to have no name keeps them too.
After a lapse the pages come from the mount's own cache.

`a_read_of_an_overwritten_library_gives_no_old_bytes_before_its_mount_is_back` now passes, and `a_large_mapped_library_outlives_its_name…` has become an expected failure.
A library that was opened while another mount was writing it was never spared: it is an ordinary open file, and shows that mount's writes as a local one would.
