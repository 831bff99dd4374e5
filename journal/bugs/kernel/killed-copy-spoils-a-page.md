# After a killed `copy_file_range`, stores to a mapped page vanished

**How it showed.** Found by a tester of mappings. A page of the target was asked for while the daemon fetched the copy's source. The copy took effect, waited to be saved, and was killed.
The mapping kept the old bytes. A later store there was left out of its write-back, and `msync` and `fsync` succeeded.

**Cause.** The fill read its bytes first, and then waited for the copy. It counted on the kernel's discarding the page, which happens only after a success.
To the client core the copy had bypassed that page, and such bytes are left out of each write-back until the page is filled again.

**Fix.** A fill waits for the copy before it reads (`await_copy` in `filesystem/src/requests/mapped.rs`). Dropping the pages after a failed copy would have left a moment in which the old page takes stores.

**Test.** `doubts::a_store_is_saved_to_a_page_that_was_asked_for_during_a_copy_that_was_killed`.

**Cost.** Such a fill fetches after the copy, and no longer beside it.
