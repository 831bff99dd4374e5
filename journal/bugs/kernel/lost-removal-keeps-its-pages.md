# A file whose removal was lost kept its pages

**How it showed.** Found by a tester of dropped sessions. A mapped file was overwritten and removed, and an eviction lost both. The file was back with its old bytes, but the mapping went on showing the lost ones. It also hid other mounts' later writes.

**Cause.** A purge spares a file with no name, since its pages may be all that is left of it. It went by the cached link count, saved or not.

**Fix.** Only a file with nothing unsaved is spared. One that was spared is purged if its right comes back with other bytes, as when another mount has reopened it through `/proc` meanwhile (`client/src/recall/purges.rs`).

**Tests.** `doubts::lost_bytes_leave_the_pages_of_a_file_whose_removal_is_lost_too`, and the client's `a_removed_file_that_has_kept_its_pages_is_purged_if_it_comes_back_with_other_bytes`.

**Cost.** A nameless file with unsaved changes loses its pages when a lease runs out, as a named one does.
