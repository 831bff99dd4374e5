# A job's listing did not show one moment

In a claim the kernel opens directories by itself, so a `READDIR` names no descriptor. All readers shared one listing, in which each name kept its offset, and each new reader replaced it.
An older reader then went on in the new one, and saw a renamed file under both names.

| Option | Verdict |
|---|---|
| Answer `OPENDIR`, with a snapshot for each descriptor | Exact. But two to four requests for each directory of a warm walk, which now takes none. Not built |
| Keep whole snapshots, each with its own offsets | A reader that began in the kernel's cache is unseen, so none could be freed. A loop that changes and lists a directory would soon pass any bound |
| **One list, with the versions between which each entry lived** | Taken. An offset is a version plus a position. Only removed entries cost memory |

Those are bounded too. A reader that pauses while more than 16,384 other listed names go, besides as many as the longest listing had, may get `ESTALE`.
The last entry of every version has the same offset, so one that has had them all is never refused.

## A cache that ends with a page

The kernel searches its cached listing for an old reader's offset, and asks the daemon if it is not there. But `fuse_readdir_cached` first tests for the end of the cache.
If that fills its last page exactly, the search ends as the directory would, and the reader silently misses the rest.
So such a version is never let into the cache: its first reply has one entry, and the page is dropped before the second. The kernel adds nothing to a page that has gone.

That directory's listings then cost requests until the kernel forgets it. With short names that is one changed listing in 128, of those over a page. The same happens if a listing is abandoned in its first pass, and the directory changes.
