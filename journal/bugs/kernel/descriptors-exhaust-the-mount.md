# Open directories exhaust the mount's memory

**How it showed.** A user's 100 descriptors on a shared directory of 70,000 long names took the mount from 20 MiB to 2.3 GB. A kill for lack of memory loses everybody's unsaved work.

**Cause.** Each descriptor keeps the snapshot that it reads from. A shared directory's comes as a glimpse, which is decoded afresh, so no two had any memory in common.

**Fix.** A new snapshot takes each leaf, and each run of leaves, that is the same in the latest one of that directory that is still open (`Entries::share_with`). It costs what has changed since,
and eight bytes for each run. No listing is refused.

**Test.** `serve: many_descriptors_on_a_changing_directory_cost_little_more_than_one`.

**Cost.** The first `readdir` compares two listings, if the directory is open twice.

**Left.** Listings that are on their way at one moment are separate copies. And a user who replaces all of a directory's names between two descriptors has the mount keep both sets, as snapshots must.
