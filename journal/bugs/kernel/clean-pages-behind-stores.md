# A mapping kept its clean pages after the lease, if many others had stores

**Found by** reading, and then shown with 50 stores in a file of 8 MiB and a stopped server. The other pages stayed in the cache, where another mount's write would not show.

**Cause.** A drop stops at each page with a store, whose write-back waits for the lease. It was begun again behind that page every 100 ms, on a new thread, and only for a second. So it got past about nine.

**Fix.** Once a write-back has waited 100 ms, the mount has the kernel send all of the file's stores (`sync_file_range`, with no wait). That shows where they are, and the pages between them are dropped (`drop_clean_pages` in `filesystem/src/requests/purge.rs`). To go on page by page would take a thread for each.

**Cost.** Those write-backs wait in the daemon's memory, as they would after the kernel's own 30 s. A file can take up to eight more threads. A tester's outage beside 150 files with stores left the mount with 2,200, against 1,192 before.

**Test.** `dropped_pages::clean_pages_on_both_sides…`.

**What is left.** Only a waiting thread hides a page that has stores, so most of those stay in sight: `the_last_of_many_pages_with_stores…`.
By reading, the kernel starts no write-back beyond its congestion threshold, and the mount can't open a file that has a write lease, or on a covered mount. The drop then stops as before.
