# A second copy of each shared pack

## The problem

A writer that is sent to a shared pack uploads nothing. A listing shows a pack that is lost or replaced, but not one that has rotted, so for [five minutes](sharing-window.md) after a read such a pack took new files, and [their syncs succeeded](../../bugs/contents/sync-over-a-rotten-shared-pack.md). A read for each answer had collapsed the farm.

## The options

Only the last was built. The others were weighed by reading.

| | Against it |
|---|---|
| A second pack with a name of its own | Extents, censuses and retirement would all have to know both. |
| An ordinary later try, in `NAME.tries/` | It needs no new name, and readers of format 10 would use it. But it is in the same lane, so on the same node of a store that is divided by prefixes, and every roll call would list twice the keys. The collector would also merge the two. |
| **A mirror: a try with a fixed key in another lane** | Taken. |

A mirror ranks between the first try and all later ones, so the rules of [one key for each try](one-key-for-each-try.md) hold as they are. A reader goes to it as to any other try, and reports the pack if it had to. A checkup reads both. If the first is damaged, it writes a later try and keeps the mirror, and the pack is retired as before. If the mirror is damaged or missing, it writes an ordinary later try, since no key is written twice. That is also how packs from before format 11 get theirs, before they are next shared.

Compaction drops the mirror. By then no new file can point into the pack, so its files are as safe as those in a private pack.

## Beside format 10

That build takes a mirror's name for no pack's, and neither reads nor deletes it. If it deletes or compacts a pack, the next collector of this build finds the mirror alone or larger than its pack, and deletes it. A read by a server of format 10 checks no second copy, and counts for up to five minutes.

## What it costs

These are counts from the code. The farm has not been run with it.

| | Before | Now |
|---|---|---|
| The index's thread, its memory, the log, and roll calls | | The same |
| A copy | One write, read back whole, and one listing | Also a second write beside it, read back by one sample for each MiB. The copy ends with the slower of the two |
| A read through, once in two to four minutes for a pack in use | One read | Two, side by side, with twice the memory |
| The collector's listing of shared packs | | Twice the keys |
| Room for shared packs that are not compacted | | Twice |
| A read of a sound pack | | The same. A hedged repeat goes to the mirror, in another lane |
| `fsck` | One read of each | Two |

A second copy that is a later try is in its pack's own lane, and adds a key to roll calls. The simulator's store has no mirrors, so only the tests of real stores cover them.
