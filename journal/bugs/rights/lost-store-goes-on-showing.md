# A lost store went on showing after the loss was accepted

**How it showed.** Found by a tester who checked a record of calls against the promises. A program stored into a mapping on a mount with a loss, and ended. After the acceptance a new descriptor's `sendfile` gave the lost bytes, and `read` the true ones.

**Cause.** The kernel takes a page for clean after a failed write-back. The inode's version had not moved, so each later `open` let it keep that page.

**Fix.** A failed write-back puts the file's pages in doubt, and its own are dropped at once (`doubt_pages` in `filesystem/src/requests/mapped.rs`). One task does that for each file, since a large mapping can fail page by page, and each drop takes a thread.

**Test.** `doubts::a_store_that_could_not_be_written_back_shows_no_longer`.

**Cost.** The mapping's next use of such a page gives `SIGBUS`, since its descriptor has failed. Before, it did so only once the page happened to go.
