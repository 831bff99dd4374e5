# The test of a killed copy waited for a fetch that clones had done away with

`a_store_is_saved_to_a_page_that_was_asked_for_during_a_copy_that_was_killed` holds a copy up before its change by taking the store away, and asks for a page of the target meanwhile. Since `copy_file_range` shares saved bytes, that copy fetched nothing, and the test waited in vain every time. It was no race.

Now the test first rewrites the source's first byte, which can't be saved without the store, and so can't be shared. The copy then fetches the rest, as it did before. The test waits for the mount's count of fetches, since the warning in the log could now come from that byte's upload. What it asserts at its end is unchanged.

**A wrong guess:** that the count of waiting calls would show the copy. A call that waits for a fetch is not counted there.
