# A fault gave `SIGBUS` after another mount's cut and this one's extension

**Found by** `sizes::a_store_into_room_that_is_allocated_after_another_mounts_cut_is_saved`, which died of it in about one run in 130 on a busy machine. The mount's log showed pages refused for a thread that had yet to cut them.

**Cause.** An extension waits for such threads, but did so only if the file might have pages. The cut's own round has just dropped those. So the extension could pass a starved thread, and the next fill had the page that it needed. That was staged. It is not proved to be what struck the test.

**Fix.** It waits if the file has ever had a page on this mount (`await_cuts` in `filesystem/src/requests/mapped.rs`).

**Cost.** A write that extends such a file waits for a starved thread's `stat`, even if no page is left.

**Test.** `sim: a_page_is_filled_after_an_extension_though_a_starved_thread…`. A loop of those calls beside busy cores gave one `SIGBUS` in 5,651 rounds before, and none in 6,185 after.
